// record_past FOLDER SECONDS < MPEG-TS
//
// Writes the archive that a lone origin would have, had it begun to read that stream so many seconds ago.

#include "media/cutter.h"
#include "origin/archive/archive.h"
#include "origin/archive/notes.h"

using namespace mixcast;

int main(int argc, char** argv) {
  MIXCAST_CHECK(argc == 3);
  Disk disk;
  Archive archive = Archive::open(argv[1], disk).value();
  const EventTime began = wall_clock() - std::stoi(argv[2]) * 1s;
  const RunId run{began.time_since_epoch() / 1ms, 0, {1, Reader{fresh_seed()}.u64() | 1}};
  MIXCAST_CHECK(write_note(argv[1], NoteKind::kFree, run.first));
  Cutter cutter;
  SegmentId last = 0;
  const auto commit = [&] {
    std::vector<Segment> batch;
    while (auto cut = cutter.poll_cut()) {
      batch.push_back({.id = std::max(last + 1, run.first),
                       .born = EventTime{cut->born.time_since_epoch()},
                       .keyframe = cut->keyframe,
                       .size = cut->size,
                       .media = std::move(cut->media),
                       .previous = last,
                       .joint = last == 0 ? Joint::kBeginsArchive : Joint::kUnsaid,
                       .run = run});
      last = batch.back().id;
    }
    MIXCAST_CHECK(batch.empty() || archive.commit(batch));
  };
  Instant now{began.time_since_epoch()};
  std::optional<std::int64_t> first;
  std::array<std::uint8_t, kTsPacketBytes> bytes{};
  for (int count = 1; std::fread(bytes.data(), bytes.size(), 1, stdin) == 1; ++count) {
    const TsPacket packet{bytes};
    if (const auto dts = packet.dts(); dts && (*packet.pes_stream() & 0xf0) == 0xe0) {
      first = first.value_or(*dts);
      now = std::max(now,
                     Instant{began.time_since_epoch() + Duration{1s} * (*dts - *first) / kTsTicksPerSecond});
    }
    cutter.handle_packet(now, now, packet);
    if (count % 5000 == 0) commit();
  }
  cutter.handle_end();
  commit();
  MIXCAST_CHECK(archive.note_stop().has_value());
}
