// Each file of a data folder is damaged in each way, one at a time. Every export then has the same bytes as
// before or names a hole, also after a start on that folder. A partner with a sound disk loses nothing.

#include "origin/archive/evidence.h"
#include "origin/archive/kept/input_log.h"
#include "origin/archive/rung_names.h"
#include "tests/recording/kept.h"
#include "tests/recording/released.h"

namespace mixcast::testing {
namespace {

namespace fs = std::filesystem;

enum class Damage { kZeros, kOnes, kFlippedBit, kCutShort, kGrown, kMissing };
using Harm = std::pair<Damage, std::uint64_t>;  // With the seed of its place.

// False if an empty file cannot have it.
bool inflict(Damage damage, const Path& file, std::uint64_t seed) {
  Bytes bytes = contents(file);
  if (damage == Damage::kMissing) return fs::remove(file);
  if (bytes.empty() && damage != Damage::kGrown) return false;
  Random random{seed + bytes.size()};
  if (damage == Damage::kZeros) std::ranges::fill(bytes, 0);
  if (damage == Damage::kOnes) std::ranges::fill(bytes, 0xff);
  if (damage == Damage::kFlippedBit) bytes[random.below(bytes.size())] ^= 1 << random.below(8);
  if (damage == Damage::kCutShort) bytes.resize(random.below(bytes.size()));
  if (damage == Damage::kGrown) bytes = join({bytes, noise(1 + random.below(5000), random.next())});
  put(file, bytes);
  return true;
}

struct Export {
  Bytes bytes;
  std::vector<std::string> missing;
};
using Exports = std::map<std::string, Export>;

Exports export_events(const Path& data) {
  Exports exports;
  for (const char* event : {"", "1", "2", "3"}) {
    Export& each = exports[event];
    auto recording = Recording::open(data, {.event = event});
    const auto add = [&](const Segment& clip) {
      return each.bytes.insert(each.bytes.end(), clip.media.begin(), clip.media.end()), Result<>{};
    };
    EXPECT_TRUE(!recording || recording->play(add));
    each.missing = recording ? recording->missing() : std::vector{recording.error()};
  }
  return exports;
}

void expect_same_or_named(const Exports& sound, const Exports& found) {
  for (const auto& [event, each] : found) {
    EXPECT_TRUE(each.bytes == sound.at(event).bytes || !each.missing.empty())
        << "event '" << event << "' has " << each.bytes.size() << " bytes for "
        << sound.at(event).bytes.size();
  }
}

class DamagedFile : public Kept, public ::testing::WithParamInterface<Harm> {
 protected:
  static void copy(const Path& from, const Path& to) {
    fs::remove_all(to);
    fs::copy(from, to, fs::copy_options::recursive);
  }

  // A start may refuse only to keep a log that it cannot read. Otherwise it spools some input, long after all
  // events.
  bool start_on(const Path& data, bool alone) {
    if (!adopt_input_log(data, {})) return false;
    EXPECT_TRUE(Archive::open(data, disk));
    if (alone) return true;
    Keeper next{{.data = data, .alone = false}, disk};
    for (const Cut& cut : show.cuts(0, show.starts[10], 10'000 * 24h)) next.add_cut(cut);
    EXPECT_TRUE(next.sweep(kNever));
    return true;
  }

  void damage_each_file(const Path& sound, bool alone) {
    const Exports before = export_events(sound);
    ASSERT_THAT(before.at("1").missing, ::testing::IsEmpty());
    const Path data = scratch / "damaged";
    copy(sound, data);
    ASSERT_TRUE(start_on(data, alone));
    const Exports after_start = export_events(data);
    for (const auto& entry : fs::recursive_directory_iterator{sound}) {
      const Path name = entry.path().lexically_relative(sound);
      // Format 4 wrote that label without a checksum.
      if (!entry.is_regular_file() || name == "ahead/take") continue;
      SCOPED_TRACE(name);
      copy(sound, data);
      if (!inflict(GetParam().first, data / name, GetParam().second)) continue;
      expect_same_or_named(before, export_events(data));
      if (!start_on(data, alone)) continue;
      expect_same_or_named(after_start, export_events(data));
      if (!alone) expect_no_harm_to_partner(data, sound, before.at("1"));
    }
  }

  void expect_no_harm_to_partner(const Path& damaged, const Path& sound, const Export& first_event) {
    const Path partner = scratch / "partner";
    copy(sound, partner);
    SparePair{damaged, partner, disk}.run_for(1s);
    const Export found = export_events(partner).at("1");
    EXPECT_TRUE(found.bytes == first_event.bytes);
    EXPECT_THAT(found.missing, ::testing::IsEmpty());
  }

  // The spool has 25 frames that were never published.
  void hold_event(int from, bool alone) {
    const auto publish = [&](int first, int end, Joint joint) {
      std::vector<Segment> run =
          numbered(show.cuts(show.starts[first], show.starts[end]), alone ? 0 : ++term);
      for (Segment& segment : run) {
        segment.id += first * kFrameTime / 1ms;
        segment.previous = std::exchange(last, segment.id);
      }
      run.front().joint = joint;
      const RunId id{run.front().id, term, choose_event(folder, run.front()).value()};
      for (Segment& segment : run) segment.run = id;
      ASSERT_TRUE(Archive::open(folder, disk)->commit(run));
    };
    publish(from, from + 25, alone ? Joint::kBeginsEvent : Joint::kFollowsEnd);
    start(alone);
    alone ? read(show, from + 25, from + 50) : read(show, from, from + 75);
    sweep();
    keeper->seal();
    publish(from + 50, from + 75, alone ? Joint::kRestarts : Joint::kLoose);
    end_at(from + 76);
  }

  void hold_events(bool alone) {
    ASSERT_TRUE(alone ? mark_alone(folder).has_value() : VouchFile::open(folder).has_value());
    ASSERT_TRUE(note_rung_names(folder, kShowBegins, {"large", "small"}));
    for (const int from : {0, 400}) hold_event(from, alone);
    ASSERT_TRUE(exports(show.frames(0, 75), {.event = "1"}));
  }
};

TEST_P(DamagedFile, OfALoneOrigin) {
  hold_events(true);
  damage_each_file(folder, true);
}

TEST_P(DamagedFile, OfAServerWithAPartner) {
  hold_events(false);
  damage_each_file(folder, false);
}

TEST_P(DamagedFile, OfTheLastReleasesLoneServer) {
  unpack_released("b2691eab", scratch);
  damage_each_file(scratch / "b2691eab/lone-killed", true);
}

TEST_P(DamagedFile, OfTheLastReleasesPair) {
  unpack_released("b2691eab", scratch);
  damage_each_file(scratch / "b2691eab/pair-apart-a", false);
}

std::vector<Harm> all_harms() {
  std::vector<Harm> harms;
  for (const Damage damage : {Damage::kZeros, Damage::kOnes, Damage::kGrown, Damage::kMissing})
    harms.emplace_back(damage, 0);
  for (const std::uint64_t seed : {0, 1, 2})
    harms.insert(harms.end(), {{Damage::kFlippedBit, seed}, {Damage::kCutShort, seed}});
  return harms;
}

std::string name_harm(const ::testing::TestParamInfo<Harm>& harm) {
  constexpr std::array kNames{"Zeros", "Ones", "FlippedBit", "CutShort", "Grown", "Missing"};
  return fmt::format("{}{}", kNames.at(static_cast<std::size_t>(harm.param.first)), harm.param.second);
}

INSTANTIATE_TEST_SUITE_P(Harms, DamagedFile, ::testing::ValuesIn(all_harms()), name_harm);

// Format 4 took an erased mark for the highest number, and went on from 2^48, which a partner stored as 0.
TEST_F(Kept, FilesThatFormatFourNumberedOutOfRangeAreExportedAndNumberNoOthers) {
  start(false);
  store(0, 50);
  std::vector<Segment> cuts = numbered(show.cuts(show.starts[25], show.starts[75]), 0);
  for (SegmentId id = 0; Segment & cut : cuts) std::tie(cut.id, cut.previous) = std::pair{id++, 0};
  for (const SegmentId first : {SegmentId{0}, SegmentId{1} << 48})
    ASSERT_TRUE(write_kept(chunk_path(kept_in(folder), first, Salt{7}, 4), 0, cuts, disk));
  EXPECT_TRUE(exports(show.frames(0, 75)));
  EXPECT_EQ(highest_kept(folder), 0);
}

}  // namespace
}  // namespace mixcast::testing
