#include "origin/ingest/rtmp_chunks.h"

#include <gmock/gmock.h>

namespace mixcast::ingest {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr auto kAudio = RtmpMessage::kAudio;
constexpr auto kVideo = RtmpMessage::kVideo;
const Bytes kChunksOfTwo = {2, 0, 0, 0, 0, 0, 4, RtmpMessage::kChunkSize, 0, 0, 0, 0, 0, 0, 0, 2};

// A byte at a time, as TCP may deliver them.
std::vector<RtmpMessage> read(std::initializer_list<Bytes> chunks) {
  RtmpChunkReader reader;
  std::vector<RtmpMessage> messages;
  for (const Bytes& chunk : chunks) {
    for (const std::uint8_t& byte : chunk) {
      reader.feed({&byte, 1});
      while (auto message = reader.poll_message()) messages.push_back(*message);
    }
  }
  return messages;
}

TEST(RtmpChunks, ShortHeadersRepeatWhatTheyLeaveOut) {
  EXPECT_THAT(read({{4, 0, 0, 100, 0, 0, 1, kAudio, 1, 0, 0, 0, 'a'},
                    {0x44, 0, 0, 20, 0, 0, 2, kVideo, 'b', 'c'},
                    {0x84, 0, 0, 5, 'd', 'e'},
                    {0xc4, 'f', 'g'}}),
              ElementsAre(FieldsAre(kAudio, 100, Bytes{'a'}), FieldsAre(kVideo, 120, Bytes{'b', 'c'}),
                          FieldsAre(kVideo, 125, Bytes{'d', 'e'}), FieldsAre(kVideo, 130, Bytes{'f', 'g'})));
}

TEST(RtmpChunks, ChannelsInterleaveAndTimestampsOutgrowThreeBytes) {
  EXPECT_THAT(
      read({kChunksOfTwo,
            {6, 0xff, 0xff, 0xff, 0, 0, 3, kVideo, 1, 0, 0, 0, 1, 0, 0, 7, 'a', 'b'},
            {0, 9, 0, 0, 1, 0, 0, 1, kAudio, 1, 0, 0, 0, 'x'},
            {0xc6, 1, 0, 0, 7, 'c'}}),
      ElementsAre(FieldsAre(kAudio, 1, Bytes{'x'}), FieldsAre(kVideo, 0x01000007, Bytes{'a', 'b', 'c'})));
}

TEST(RtmpChunks, AnAbortedMessageMakesWayForAnother) {
  EXPECT_THAT(read({kChunksOfTwo,
                    {6, 0, 0, 0, 0, 0, 9, kVideo, 1, 0, 0, 0, 'a', 'b'},
                    {2, 0, 0, 0, 0, 0, 4, RtmpMessage::kAbort, 0, 0, 0, 0, 0, 0, 0xc2, 0, 6},
                    {0x46, 0, 0, 0, 0, 0, 1, kVideo, 'c'}}),
              ElementsAre(FieldsAre(kVideo, 0, Bytes{'c'})));
}

TEST(RtmpChunks, FramingThatHasSlippedIsNamedAndYieldsNothingMore) {
  const auto error_after = [](const Bytes& chunk) {
    RtmpChunkReader reader;
    reader.feed(kChunksOfTwo);
    reader.feed(Bytes{6, 0, 0, 0, 0, 0, 9, kVideo, 1, 0, 0, 0, 'a', 'b'});
    reader.feed(chunk);
    reader.feed(Bytes{4, 0, 0, 0, 0, 0, 1, kAudio, 1, 0, 0, 0, 'a'});
    EXPECT_FALSE(reader.poll_message());
    return reader.error().value_or("");
  };
  EXPECT_EQ(error_after({0x46, 0, 0, 0, 0, 0, 1, kVideo, 'c'}), "a message begins inside another");
  EXPECT_EQ(error_after({0x47, 0, 0, 0, 0, 0, 1, 77, 'c'}), "a message has the unknown type 77");
  EXPECT_EQ(error_after({0xc7}), "a chunk continues a stream that never began");
  EXPECT_EQ(error_after({0x47, 0, 0, 0, 0, 1, 0, RtmpMessage::kChunkSize}),
            "a control message has 256 bytes");
}

TEST(RtmpChunks, ReadsWhatItWrites) {
  const RtmpMessage message{.type = RtmpMessage::kCommand, .body = Bytes(300, 'z')};
  EXPECT_THAT(read({to_chunks(message, 1)}), ElementsAre(FieldsAre(message.type, 0, message.body)));
}

}  // namespace
}  // namespace mixcast::ingest
