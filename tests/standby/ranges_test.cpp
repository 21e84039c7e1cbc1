// A partner's numbers and times are taken only if the archive can hold them.

#include <gtest/gtest.h>

#include "origin/failover/copy_messages.h"

namespace mixcast::standby {
namespace {

constexpr SegmentId kWriter = kFirstSpare + 5 * kCutsPerWriter;
constexpr EventTime kNow{1'800'000'000s};
constexpr EventId kFile{4, 7};

bool takes(const auto& message, Stream stream) {
  return decode_copy_message(encode(message), stream).has_value();
}

bool takes_note(const Note& note, Stream stream) { return takes(Notes{.of_terms{note}}, stream); }

TEST(PartnersNumbers, OfSegmentsFitARecord) {
  EXPECT_TRUE(takes(Copy{{.id = kNumberLimit - 1}}, Stream::kSegments));
  EXPECT_FALSE(takes(Copy{{.id = kNumberLimit}}, Stream::kSegments));
  EXPECT_FALSE(takes(Copy{{.id = 1, .run{.term = kLastTerm}}}, Stream::kSegments));
  EXPECT_FALSE(takes(Numbers{from_to(1, kNumberLimit)}, Stream::kSegments));
  EXPECT_FALSE(takes_note({NoteKind::kCutOff, kNumberLimit}, Stream::kSegments));
}

TEST(PartnersNumbers, OfCutsLieInTheirFile) {
  const auto takes_cut = [](SegmentId id, SegmentId first, EventId file = kFile) {
    return takes(Copy{{.id = id, .run{.first = first, .event = file}}}, Stream::kSpares);
  };
  EXPECT_TRUE(takes_cut(kWriter + 9, 3));
  EXPECT_FALSE(takes_cut(kWriter, 0));
  EXPECT_FALSE(takes_cut(kWriter + 2, 3));
  EXPECT_FALSE(takes_cut(9, 3));
  EXPECT_FALSE(takes_cut(kWriter + 9, 3, SpareName{.format = 8}.id()));
}

TEST(PartnersNumbers, OfAMarkAreOneWritersAndOnlyAmongSpares) {
  const auto mark = [](SegmentId from, SegmentId last) {
    return Note{NoteKind::kSpare, last, 0, from, kNow, kFile};
  };
  EXPECT_TRUE(takes_note(mark(kWriter + 3, kWriter + 9), Stream::kSpares));
  EXPECT_FALSE(takes_note(mark(kWriter + 3, kWriter + kNumberLimit - 1), Stream::kSpares));
  EXPECT_FALSE(takes_note(mark(kWriter + 9, kWriter + 3), Stream::kSpares));
  EXPECT_FALSE(takes_note(mark(3, 9), Stream::kSegments));
}

}  // namespace
}  // namespace mixcast::standby
