#include "origin/archive/archive.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/archive_reader.h"
#include "origin/archive/archive_thread.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
namespace fs = std::filesystem;

constexpr int kCallsInTwoRuns = 17;  // Two folders, two files, six commits of two calls, and one recovery.

Segment segment(SegmentId id) { return noise_segment(id, 9'400); }

Result<> commit(Archive& archive, std::initializer_list<SegmentId> ids) {
  std::vector<Segment> segments;
  for (const SegmentId id : ids) segments.push_back(segment(id));
  return archive.commit(segments);
}

struct Listing {
  std::vector<SegmentId> ids;
  Result<> outcome;
};

Listing list(const Path& folder) {
  Listing listing;
  listing.outcome = read_archive(folder, [&](const Segment& stored) {
    EXPECT_EQ(stored.media, noise(stored.size, stored.id));
    listing.ids.push_back(stored.id);
    return Result<>{};
  });
  return listing;
}

// Fails at a chosen call, half-way if it is a write, and remembers what had been synced by then.
class DyingDisk : public Disk {
 public:
  explicit DyingDisk(int calls_left) : calls_left_(calls_left) {}

  bool write(const Fd& file, std::size_t offset, ByteView bytes) override {
    if (alive()) return Disk::write(file, offset, bytes);
    if (calls_left_ == -1) std::ignore = Disk::write(file, offset, bytes.first(bytes.size() * 2 / 3));
    return die(file);
  }
  bool sync(const Fd& file) override {
    if (!alive()) return die(file);
    files_[path_of(file)].synced = files_[path_of(file)].cached = contents(path_of(file));
    return true;
  }
  bool sync_entry(const Path& path) override {
    if (std::ranges::count(path, "new") == 0)
      return true;  // How many lie above the test's own folders varies.
    if (!alive()) return false;
    if (fs::is_regular_file(path)) files_[fs::canonical(path)].named = true;
    return true;
  }

  [[nodiscard]] bool died() const { return calls_left_ < 0; }

  // Each page that was not synced survives with this chance, and so does each name. A SIGKILL is 1.
  void lose_power(double survival, Random& random) const {
    for (auto [path, file] : files_) {
      file.synced.resize(std::max(file.synced.size(), file.cached.size()));
      for (std::size_t page = 0; page < file.cached.size(); page += 4096) {
        const std::size_t size = std::min<std::size_t>(4096, file.cached.size() - page);
        if (random.chance(survival)) std::copy_n(&file.cached[page], size, &file.synced[page]);
      }
      put(path, file.synced);
      if (!file.named && !random.chance(survival)) fs::remove(path);
    }
  }

 private:
  struct File {
    Bytes synced;
    Bytes cached;
    bool named = false;
  };

  static Path path_of(const Fd& file) {
    return fs::read_symlink(fmt::format("/proc/self/fd/{}", file.get()));
  }
  bool alive() { return calls_left_-- > 0; }
  bool die(const Fd& file) {
    files_[path_of(file)].cached = contents(path_of(file));
    errno = EIO;
    return false;
  }

  int calls_left_;
  std::map<Path, File> files_;
};

class Archiving : public ::testing::Test {
 protected:
  Archive open() { return Archive::open(folder, disk).value(); }
  [[nodiscard]] Path newest() const { return list_chunks(folder)->back(); }

  // Two runs of an origin. Returns the segments that it would have published.
  std::vector<SegmentId> broadcast_until_failure(Disk& failing) {
    std::vector<SegmentId> published;
    for (const SegmentId first : {10, 20}) {
      auto archive = Archive::open(folder, failing);
      for (SegmentId id = first; id < first + 9; id += 3) {
        if (!archive || !archive->commit(std::array{segment(id), segment(id + 1), segment(id + 2)}))
          return published;
        published.insert(published.end(), {id, id + 1, id + 2});
      }
    }
    return published;
  }

  void expect_recovery(const std::vector<SegmentId>& published) {
    Archive archive = open();
    if (!published.empty()) {
      EXPECT_GE(archive.high_water().time, segment(published.back()).born);
    }
    EXPECT_TRUE(commit(archive, {99}));
    const Listing listing = list(folder);
    EXPECT_TRUE(listing.outcome) << listing.outcome.error();
    EXPECT_TRUE(std::ranges::includes(listing.ids, published));
    EXPECT_EQ(listing.ids.back(), 99);
  }

  Scratch scratch;
  Path folder = scratch / "new" / "archive";
  Disk disk;
};

TEST_F(Archiving, NothingPublishedIsLostWhereverThePowerIsCut) {
  Random random{1};
  int step = 0;
  for (bool died = true; died; ++step) {
    for (const double survival : {0.0, 0.5, 0.8, 1.0}) {
      SCOPED_TRACE(fmt::format("step {}, survival {}", step, survival));
      fs::remove_all(scratch / "new");
      DyingDisk dying{step};
      const auto published = broadcast_until_failure(dying);
      dying.lose_power(survival, random);
      expect_recovery(published);
      died = dying.died();
    }
  }
  EXPECT_GT(step, kCallsInTwoRuns);
}

TEST_F(Archiving, AFailedWriteOrSyncIsAnErrorAndLeavesOnlyWhatWasPublished) {
  for (int step = 3; step < kCallsInTwoRuns; ++step) {
    fs::remove_all(scratch / "new");
    DyingDisk dying{step};
    const auto published = broadcast_until_failure(dying);

    EXPECT_LT(published.size(), 18);
    EXPECT_EQ(list(folder).ids, published) << "step " << step;
  }
}

TEST_F(Archiving, ANearlyFullDiskTakesAllThatFits) {
  struct SmallDisk : Disk {
    bool write(const Fd& file, std::size_t offset, ByteView bytes) override {
      const std::size_t room = 30'000 - offset;
      return Disk::write(file, offset, bytes.first(std::min(room, bytes.size()))) && bytes.size() <= room;
    }
  } small;
  Archive archive = Archive::open(folder, small).value();

  EXPECT_TRUE(commit(archive, {1, 2}));
  EXPECT_TRUE(commit(archive, {3}));
  EXPECT_FALSE(commit(archive, {4}));
  EXPECT_THAT(list(folder).ids, ElementsAre(1, 2, 3));
}

TEST_F(Archiving, MostCommitsLeaveTheFilesSizeAlone) {
  Archive archive = open();
  std::set<std::uintmax_t> sizes;
  for (SegmentId id = 1; id <= 100; ++id) {
    ASSERT_TRUE(commit(archive, {id}));
    sizes.insert(fs::file_size(newest()));
  }
  EXPECT_EQ(sizes.size(), 2);
  EXPECT_EQ(list(folder).ids.size(), 100);
  EXPECT_TRUE(list(folder).outcome);
}

TEST_F(Archiving, ATornLastRecordIsCutOff) {
  {
    Archive archive = open();
    ASSERT_TRUE(commit(archive, {1}) && commit(archive, {2}));
  }
  const auto whole = fs::file_size(newest());
  fs::resize_file(newest(), whole - 1);

  EXPECT_EQ(open().high_water().time, segment(1).born);
  EXPECT_EQ(fs::file_size(newest()), whole / 2);
}

TEST_F(Archiving, DamageInTheMiddleIsReportedAndWhatFollowsIsKept) {
  {
    Archive archive = open();
    ASSERT_TRUE(commit(archive, {1}) && commit(archive, {2, 3}) && commit(archive, {4}));
  }
  Bytes bytes = contents(newest());
  bytes[10'000] ^= 1;
  put(newest(), bytes);

  EXPECT_EQ(open().high_water().time, segment(4).born);
  EXPECT_EQ(contents(newest()), bytes);
  EXPECT_THAT(list(folder).ids, ElementsAre(1, 3, 4));
  EXPECT_THAT(list(folder).outcome.error(), HasSubstr("damaged"));
}

// The encoder knows all that an earlier chunk could teach it, and where its media will lie.
TEST_F(Archiving, MediaForgedAsARecordForItsVeryPlaceIsNotOne) {
  const auto store = [&](SegmentId id, const Bytes& media) {
    EXPECT_TRUE(open().commit(std::array{Segment{.id = id, .size = media.size(), .media = media}}));
    return contents(newest());
  };
  const std::size_t header = store(1, {}).size();
  const Salt known{std::stoull(newest().stem().string().substr(16), nullptr, 16)};
  Bytes bytes = store(2, encode_commit(std::array{segment(7)}, known, header));
  bytes[0] = 0;
  put(newest(), bytes);

  EXPECT_THAT(parse_chunk(bytes, known).segments, ::testing::SizeIs(1)) << "the forgery is a poor one";
  EXPECT_TRUE(read_chunk(newest())->segments.empty());
}

TEST_F(Archiving, AnArchiveInTheEarlierFormatIsReadAndContinued) {
  fs::create_directories(folder);
  const std::uint8_t records[] =
      "\x4d\x58\x53\x47\x59\xab\xce\x7b\x02\x00\x00\x00\x03\x00\x00\x00\x00\x00\xc0\xc6"
      "\x2d\x00\x00\x00\x00\x00\x03\xed\x89\x4d\x58\x53\x47\x9a\x0e\x2c\x7b\x02\x00\x00"
      "\x00\x04\x00\x00\x00\x00\x00\x00\x09\x3d\x00\x00\x00\x00\x00\x01\xca\x30";
  put(folder / "000000000000003.segments", ByteView{records}.first(sizeof records - 1));
  Archive archive = open();

  EXPECT_FALSE(commit(archive, {4}));
  EXPECT_TRUE(commit(archive, {5}));
  EXPECT_THAT(list(folder).ids, ElementsAre(3, 4, 5));
  EXPECT_TRUE(list(folder).outcome);
}

TEST_F(Archiving, ARenamedChunkIsNotTakenForATornOne) {
  ASSERT_TRUE(open().commit(std::array{segment(1)}));
  const Bytes bytes = contents(newest());
  fs::rename(newest(), folder / "final.chunk");

  EXPECT_THAT(Archive::open(folder, disk).error(), HasSubstr("renamed"));
  EXPECT_EQ(contents(newest()), bytes);
}

TEST_F(Archiving, ASecondOriginIsRefused) {
  const Archive first = open();
  EXPECT_THAT(Archive::open(folder, disk).error(), HasSubstr("another origin"));
}

TEST_F(Archiving, AnOldNumberIsRefused) {
  {
    Archive archive = open();
    ASSERT_TRUE(commit(archive, {5}));
  }
  Archive archive = open();
  EXPECT_FALSE(commit(archive, {5}));
}

TEST_F(Archiving, PruningRemovesOldChunksButNeverTheNewest) {
  for (const SegmentId id : {1, 2, 3}) {
    Archive archive = open();
    ASSERT_TRUE(commit(archive, {id}));
  }
  ASSERT_TRUE(prune_archive(folder, 20'000));
  EXPECT_THAT(list(folder).ids, ElementsAre(1, 2, 3));
  ASSERT_TRUE(prune_archive(folder, 10'000));
  EXPECT_THAT(list(folder).ids, ElementsAre(2, 3));
  ASSERT_TRUE(prune_archive(folder, 0));
  EXPECT_THAT(list(folder).ids, ElementsAre(3));
}

TEST_F(Archiving, ALimitKeepsWhatItSaysAndLittleMore) {
  constexpr std::size_t kLimit = 2'000'000;
  Archive archive = Archive::open(folder, disk, {.keep_bytes = kLimit}).value();
  for (SegmentId id = 1; id <= 600; ++id) {
    ASSERT_TRUE(commit(archive, {id}));
    if (id < 220 || id % 11 != 0) continue;
    EXPECT_GE(list(folder).ids.size() * segment(1).size, kLimit * 0.99) << id;
    EXPECT_LE(archive_bytes(folder), kLimit * 1.08) << id;
  }
}

class FillingDisk : public Disk {
 public:
  explicit FillingDisk(Path folder) : folder_(std::move(folder)) {}

  bool write(const Fd& file, std::size_t offset, ByteView bytes) override {
    const std::size_t size = lseek(file.get(), 0, SEEK_END);
    const std::size_t room = size + *free_bytes(folder_);
    errno = ENOSPC;
    return offset + bytes.size() <= room && Disk::write(file, offset, bytes);
  }
  std::optional<std::uint64_t> free_bytes(const Path& folder) override {
    return capacity - std::min(capacity, archive_bytes(folder));
  }

  std::uint64_t capacity = 2'000'000;

 private:
  Path folder_;
};

TEST_F(Archiving, OnAFullDiskTheOldestGivesWayIfThatWasChosen) {
  FillingDisk filling{folder};
  Archive archive = Archive::open(folder, filling, {.oldest_gives_way = true}).value();
  for (SegmentId id = 1; id <= 400; ++id) ASSERT_TRUE(commit(archive, {id})) << id;
  EXPECT_GT(list(folder).ids.size(), 170);
  EXPECT_GT(filling.free_bytes(folder), 100'000);

  for (SegmentId id = 401; id <= 420; ++id) {
    filling.capacity -= 60'000;  // Another program fills it too.
    ASSERT_TRUE(commit(archive, {id})) << id;
  }
  EXPECT_EQ(list(folder).ids.back(), 420);
  EXPECT_TRUE(list(folder).outcome);
}

TEST_F(Archiving, OnAFullDiskNothingIsDeletedUnasked) {
  for (const SegmentId id : {1, 2, 3}) ASSERT_TRUE(open().commit(std::array{segment(id)}));
  FillingDisk filling{folder};
  filling.capacity = archive_bytes(folder);
  Archive archive = Archive::open(folder, filling).value();

  EXPECT_FALSE(commit(archive, {4}));
  EXPECT_THAT(list(folder).ids, ElementsAre(1, 2, 3));
}

TEST_F(Archiving, AReaderSeesAWholePrefixWhileTheThreadFillsSeveralChunks) {
  ArchiveThread thread{open(), KeyMark{scratch / "key", {}}};
  std::size_t stored = 0;
  for (SegmentId id = 0; id < 600 || stored < 600;) {
    for (int i = 0; i < 150 && id < 600; ++i) thread.store(noise_segment(id++, kMaxSegmentBytes));
    const Listing listing = list(folder);
    ASSERT_TRUE(listing.outcome) << listing.outcome.error();
    ASSERT_GE(listing.ids.size(), stored);
    ASSERT_TRUE(listing.ids.empty() || listing.ids.back() + 1 == std::ssize(listing.ids));
    stored += thread.take_stored().value().size();
  }
  EXPECT_GE(list_chunks(folder)->size(), 2);
}

TEST_F(Archiving, TheThreadHandsBackWhatIsDurableAndThenTheFailure) {
  DyingDisk dying{5};  // Two folders, a file, a write and its sync.
  ArchiveThread thread{Archive::open(folder, dying).value(), KeyMark{scratch / "key", {}}};
  const auto wait = [&] {
    pollfd news = thread.interest();
    poll(&news, 1, 60'000);
    return thread.take_stored();
  };
  thread.store(segment(1));
  EXPECT_EQ(wait().value().size(), 1);
  thread.store(segment(2));
  EXPECT_THAT(wait().error(), HasSubstr("Input/output error"));
}

}  // namespace
}  // namespace mixcast::testing
