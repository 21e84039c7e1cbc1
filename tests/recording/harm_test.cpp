// Archives are harmed at random. Each export is then byte for byte what was published, or names what it
// lacks.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/archive/lone_past.h"
#include "origin/export/recording.h"
#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

namespace fs = std::filesystem;

constexpr int kHarmsPerHistory = 50;
constexpr int kRuns = 3;

struct UnsyncedDisk : Disk {
  bool sync(const Fd& /*file*/) override { return true; }
  bool sync_entry(const Path& /*path*/) override { return true; }
};

// An event of three runs, by a lone origin or by a pair whose terms alternate.
class Harmed : public ::testing::TestWithParam<int> {
 protected:
  Harmed() {
    if (pair) {
      fs::create_directories(data);
      EXPECT_TRUE(VouchFile::open(data));
    }
    for (int run = 0; run < kRuns; ++run) publish(pair && run % 2 == GetParam() / 2 % 2);
    if (pair || random.chance(0.5)) {
      EXPECT_TRUE(write_note(data, NoteKind::kEnd, last()));
    }
    copy(data, scratch / "sound");
  }

  void publish(bool as_copies) {
    const SegmentId marked = published.empty() ? 0 : last();
    Archive archive =
        (as_copies ? Archive::open_copies(data, disk) : Archive::open(data, disk, {}, marked)).value();
    const int from = static_cast<int>(published.size());
    std::vector<Segment> run =
        numbered(show.cuts(show.starts[from], show.starts[from + kGop]), pair ? from / kGop + 1 : 0, marked);
    for (Segment& segment : run) {
      segment.id += 10 * from;
      if (&segment != run.data()) segment.previous = segment.id - 1;
    }
    if (!pair) recall(archive).link(run[0]);
    for (std::span rest{run}; !rest.empty();) {
      const std::size_t count = std::min<std::size_t>(1 + random.below(6), rest.size());
      if (random.chance(0.2)) archive.end_chunk();
      EXPECT_TRUE(archive.commit(rest.first(count)));
      rest = rest.subspan(count);
      if (backups == 0 || (from < kRuns * kGop && random.chance(0.2))) back_up();
    }
    if (!as_copies && random.chance(0.5)) {
      EXPECT_TRUE(archive.note_stop());
    }
    published.insert(published.end(), run.begin(), run.end());
  }

  // As a lone origin does when it starts. Its key's mark is not harmed.
  LonePast recall(const Archive& archive) {
    LonePast past{read_notes(data).value(), archive.high_water().number, published.empty() ? 0 : last()};
    EXPECT_TRUE(past.note_loss(data));
    return past;
  }

  // Without the zeros that are written ahead, which would only make the test slow.
  void back_up() {
    const Path backup = scratch / std::to_string(backups++);
    copy(data, backup);
    const auto files = list_archive(backup);
    for (const ChunkFile& file : *files) fs::resize_file(file.path, read_chunk(file.path)->end);
  }

  void harm() {
    if (random.chance(0.2)) return put_back();
    // Witnesses are harmed too, but not together with what they witness.
    const bool any_file = random.chance(0.2);
    for (auto count = any_file ? 1 : 1 + random.below(3); count > 0; --count) {
      std::vector<Path> files;
      for (const auto& entry : fs::recursive_directory_iterator{data}) {
        if (entry.is_regular_file() && (any_file || entry.path().extension() == ".chunk"))
          files.push_back(entry);
      }
      std::ranges::sort(files);
      harm(files[random.chance(0.3) && !any_file ? files.size() - 1 : random.below(files.size())]);
    }
  }

  // An old folder or an empty one. Nobody could know that of a lone origin's before it has started again.
  void put_back() {
    copy(scratch / std::to_string(random.below(backups)), data);
    if (random.chance(0.2)) {
      fs::remove_all(data);
      fs::create_directory(data);
      EXPECT_TRUE(!pair || VouchFile::open(data));
    }
    if (!pair) recall(Archive::open(data, disk, {}, last()).value());
  }

  void harm(const Path& file) {
    Bytes bytes = contents(file);
    const auto kind = random.below(4);
    if (kind == 0 || bytes.empty()) return void(fs::remove(file));
    const std::size_t at = random.below(bytes.size());
    if (kind == 1) bytes[at] ^= 1 << random.below(8);
    if (kind == 2) bytes.resize(at);
    if (kind == 3) std::fill_n(&bytes[at], random.below(bytes.size() - at), 0);
    put(file, bytes);
  }

  // What is missing, in the export's words. It must write all that is intact, and name each stretch that is
  // not.
  std::string export_all() {
    auto recording = Recording::open(data);
    EXPECT_TRUE(recording || intact().empty());
    if (!recording) return recording.error();
    Bytes all;
    EXPECT_TRUE(recording->play([&](const Segment& clip) {
      return all.insert(all.end(), clip.media.begin(), clip.media.end()), Result<>{};
    }));
    const std::string said =
        fmt::format("{}{}", fmt::join(recording->holes(), "; "), recording->open_end().value_or(""));
    const std::set<SegmentId> held = intact();
    Bytes expected;
    bool named = false;
    for (const Segment& segment : published) {
      named =
          !held.contains(segment.id) && (named || said.find(std::to_string(segment.id)) != std::string::npos);
      const bool is_last = segment.id == last();
      if (held.contains(segment.id)) {
        expected.insert(expected.end(), segment.media.begin(), segment.media.end());
      } else if (is_last || held.contains((&segment)[1].id)) {
        EXPECT_TRUE(named || (is_last && recording->open_end())) << segment.id << " is not in: " << said;
      }
    }
    EXPECT_TRUE(all == expected) << "it writes " << all.size() << " bytes of " << expected.size();
    return said;
  }

  // Those whose tag is right, wherever they lie.
  [[nodiscard]] std::set<SegmentId> intact() const {
    std::set<SegmentId> ids;
    const auto files = list_archive(data);
    for (const ChunkFile& file : *files) {
      const auto chunk = read_chunk(file.path, kAllSynced);
      for (const Segment& segment : chunk->segments) ids.insert(segment.id);
    }
    return ids;
  }

  void fill_from_partner() {
    Archive copies = Archive::open_copies(data, disk).value();
    for (const std::set<SegmentId> held = intact(); const Segment& segment : published) {
      if (held.contains(segment.id)) continue;
      copies.end_chunk();
      EXPECT_TRUE(copies.commit({&segment, 1}));
    }
    EXPECT_TRUE(write_note(data, NoteKind::kEnd, last()));
  }

  [[nodiscard]] SegmentId last() const { return published.back().id; }
  static void copy(const Path& from, const Path& to) {
    fs::remove_all(to);
    fs::copy(from, to, fs::copy_options::recursive);
  }

  const bool pair = GetParam() % 2 == 1;
  Random random{static_cast<std::uint64_t>(GetParam())};
  const Footage show = film({}, (kRuns + 1) * kGop);
  Scratch scratch;
  const Path data = scratch / "data";
  UnsyncedDisk disk;
  int backups = 0;
  std::vector<Segment> published;
};

TEST_P(Harmed, AnExportIsWholeOrSaysThatItIsNot) {
  ASSERT_EQ(export_all(), "");
  int failures = 0;
  for (int round = 0; round < kHarmsPerHistory && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    copy(scratch / "sound", data);
    published.resize(kRuns * kGop);
    harm();
    failures += export_all().empty() ? 0 : 1;

    const std::set<SegmentId> before = intact();
    pair ? void(Archive::open(data, disk, {}, last()).value()) : publish(false);
    EXPECT_TRUE(std::ranges::includes(intact(), before)) << "the restart has lost an intact record";
    const bool whole = intact().size() == published.size();
    const bool listed = list_segments(data, [](const Segment&) { return Result<>{}; })->empty();
    const std::string complaint = export_all();
    if (pair) {
      fill_from_partner();
      EXPECT_EQ(export_all(), "");
    } else {
      EXPECT_EQ(listed, whole);
      EXPECT_EQ(complaint.empty(), whole) << complaint;
    }
  }
  EXPECT_GT(failures, kHarmsPerHistory / 2);
}

INSTANTIATE_TEST_SUITE_P(Histories, Harmed, ::testing::Range(0, 24));

}  // namespace
}  // namespace mixcast::testing
