// Each server transcodes for itself, and one of them has got a damaged picture to do so from.

#include "media/pes_writer.h"
#include "media/rung_label.h"
#include "media/table_writer.h"
#include "origin/join/audio_cut.h"
#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

constexpr int kRungPid = 0x102;
constexpr int kInterval = 100;

// Two of them differ only in the rung.
Bytes transcoded(const std::string& rate) {
  const Bytes plain = encode({.codecs = "-map 0 -c:v libx264 -bf 0 -s:v:1 128x72 -c:a aac -g 100 -t 16 "
                                        "-program st=0:st=1 -program st=2:st=1 -b:v:1 " +
                                        rate});
  Bytes stream;
  ProgramTables tables;
  for (int counter = 0; const TsPacket packet : ts_packets(plain)) {
    tables.observe(packet);
    Bytes bytes{packet.bytes().begin(), packet.bytes().end()};
    if (tables.programs().size() == 2 && packet.pid() == tables.programs()[1].pmt_pid) {
      ProgramMap program = tables.programs()[1];
      std::ranges::find(program.streams, kRungPid, &ElementaryStream::pid)->descriptors =
          rung_label(std::vector<std::string>{"source", "72p"});
      bytes = section_packets(program.pmt_pid, pmt_section(program, 0), counter);
    }
    stream.insert(stream.end(), bytes.begin(), bytes.end());
  }
  return stream;
}

// Without that packet of that picture of the source.
std::vector<Cut> damaged(ByteView stream, int picture, int lost) {
  Bytes rest;
  std::pair at{-1, 0};
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() == kVideoPid && !packet.payload().empty()) {
      at = packet.starts_unit() ? std::pair{at.first + 1, 0} : std::pair{at.first, at.second + 1};
      if (at == std::pair{picture, lost}) continue;
    }
    rest.insert(rest.end(), packet.bytes().begin(), packet.bytes().end());
  }
  return cuts_of(rest);
}

std::vector<Bytes> units_of(ByteView stream, int pid) {
  std::vector<Bytes> units;
  for (AccessUnit& unit : read_units(stream)) {
    if (unit.pid == pid) units.push_back(std::move(unit.bytes));
  }
  return units;
}

TEST(SpoiledRung, ItsKeyframeIntervalComesFromTheOtherServer) {
  const Bytes primary = transcoded("100k");
  const Bytes standby = transcoded("120k");
  for (const int picture : {100, 101, 125, 150, 183, 199, 310, 390}) {
    for (const int lost : {picture % kInterval == 0 ? 2 : 0, 1}) {
      SCOPED_TRACE(fmt::format("packet {} of picture {}", lost, picture));
      Servers servers;
      servers.act(damaged(primary, picture, lost));
      servers.stand_by(damaged(standby, 250, 1));
      const Servers::Export result = servers.exported(joiner::Stamps::kContinued);
      EXPECT_FALSE(result.named);
      for (const int pid : {kVideoPid, kSoundPid})
        EXPECT_TRUE(units_of(result.stream, pid) == units_of(primary, pid));
      std::vector<Bytes> due = units_of(primary, kRungPid);
      const int keyframe = picture - picture % kInterval;
      std::copy_n(units_of(standby, kRungPid).begin() + keyframe, kInterval, due.begin() + keyframe);
      EXPECT_TRUE(units_of(result.stream, kRungPid) == due);
    }
  }
}

// Both servers' rungs are equal until the standby's skips to its next keyframe.
TEST(SpoiledRung, WhatTheNextServerHasSkippedStaysFromTheOneBefore) {
  constexpr int kSkipped = kInterval - 12;
  const auto rung = [](int resumed) {
    Bytes stream;
    for (int counter = 0, picture = 0; picture < 2 * kInterval; ++picture) {
      if (picture == kSkipped) picture = resumed;
      const PesBuffer::Stamps stamps{3000L * picture, 3000L * picture};
      const Bytes bytes(100, static_cast<std::uint8_t>(picture));
      append_pes(stream, kRungPid, counter,
                 {PesPacket::kVideoStream, {stamps, picture % kInterval == 0}, bytes});
    }
    return stream;
  };
  const auto around = [](ByteView stream, std::size_t packets) {
    return joiner::Surroundings{stream.first(packets * kTsPacketBytes),
                                stream.subspan(packets * kTsPacketBytes)};
  };
  const Bytes primary = rung(kSkipped);
  const Bytes standby = rung(kInterval);
  for (const std::size_t lag : {0, 1, 3}) {
    const joiner::AudioCut cut =
        joiner::cut_audio(kRungPid, around(primary, kInterval - lag), around(standby, kSkipped - lag), 0);
    EXPECT_EQ(cut.verdict, joiner::AudioCut::Verdict::kExact);
    EXPECT_EQ(cut.dropped, 0U);
    EXPECT_EQ(cut.old_rest.size(), lag * kTsPacketBytes);
    EXPECT_TRUE(cut.new_lead.empty());
    EXPECT_EQ(cut.skipped, lag);
  }
}

}  // namespace
}  // namespace mixcast::testing
