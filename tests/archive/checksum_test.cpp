// A small file of the data folder with one bit flipped says what it said, or nothing.

#include <gmock/gmock.h>

#include "origin/api/settings_file.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/key_mark.h"
#include "origin/archive/newest.h"
#include "origin/archive/rung_names.h"
#include "origin/chunk_mark_file.h"
#include "origin/lone_term.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

constexpr EventTime kNow{1'800'000'000s};

// `read` must give its default for a file that it does not trust.
void flip_each_bit(const Path& file, const auto& read) {
  using Said = decltype(read());
  const Said sound = read();
  ASSERT_NE(sound, Said{});
  const Bytes bytes = contents(file);
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    Bytes flipped = bytes;
    flipped[bit / 8] ^= 1 << bit % 8;
    put(file, flipped);
    ASSERT_THAT(read(), ::testing::AnyOf(sound, Said{})) << "in byte " << bit / 8;
  }
  put(file, Bytes(bytes.size(), 0xff));
  EXPECT_EQ(read(), Said{});
  put(file, bytes);
}

TEST(FlippedBit, InAKeysMark) {
  const Scratch scratch;
  KeyMark{scratch / "key", {1}}.advance({700, 3, kNow, kNow, {2, 0xabe0}});
  KeyMark::note_running(scratch / "key", {1}, 4);
  flip_each_bit(scratch / "key.used", [&] {
    const HighWater found = KeyMark{scratch / "key", {1}}.found();
    return std::tuple{found.number, found.term, found.time, found.event};
  });
  flip_each_bit(scratch / "key.used", [&] { return KeyMark{scratch / "key", {1}}.running(); });
}

TEST(FlippedBit, InASpoolFilesMark) {
  const Scratch scratch;
  const Path file = chunk_path(kept_in(scratch / ""), 5, Salt{7});
  note_owed(file, {{5, 0, kNow}, {9, 0, kNow + 1s}});
  flip_each_bit(scratch / file.filename().replace_extension(".owed"), [&] {
    const auto held = read_held(file);
    return held ? std::tuple{held->first.born, held->last.id, held->last.born}
                : decltype(std::tuple{kNow, 0L, kNow}){};
  });
}

TEST(FlippedBit, InNewest) {
  const Scratch scratch;
  Newest{scratch / ""}.advance(700);
  flip_each_bit(scratch / "newest", [&] { return Newest{scratch / ""}.number(); });
}

TEST(FlippedBit, InTheNamesOfRungs) {
  const Scratch scratch;
  ASSERT_TRUE(note_rung_names(scratch / "", kNow, {"large", "small"}));
  ASSERT_TRUE(note_rung_names(scratch / "", kNow + 1h, {"huge", "large"}));
  for (const EventTime time : {kNow + 1min, kNow + 2h})
    flip_each_bit(scratch / "rung-names", [&] { return read_rung_names(scratch / "").value()(time); });
}

TEST(FlippedBit, InAServersRank) {
  const Scratch scratch;
  ASSERT_TRUE(store_rank(scratch / "", {.rank = 1, .servers = 3}));
  flip_each_bit(scratch / "rank", [&] {
    return claim_lone_term(scratch / "", {.term = 3, .time = kNow}, kNow + 100h).value() - 3;
  });
}

TEST(FlippedBit, InTheMarkOfAnHlsChunk) {
  const Scratch scratch;
  ChunkMarkFile{scratch / ""}.note({.born = kNow, .dealing = Dealing{.chunk = ChunkMark{7, 2, 2000, 2}}});
  flip_each_bit(scratch / "chunk-mark", [&] { return ChunkMarkFile{scratch / ""}.read(kNow + 10s); });
}

TEST(FlippedBit, InTheSettings) {
  const Scratch scratch;
  api::Settings settings;
  settings.values["title"] = "The final";
  ASSERT_TRUE(api::SettingsFile::open(scratch / "", {})->save(settings, {}));
  flip_each_bit(scratch / "settings.json", [&] {
    const auto file = api::SettingsFile::open(scratch / "", {});
    return file ? std::optional{file->saved().values} : std::nullopt;
  });
}

}  // namespace
}  // namespace mixcast::testing
