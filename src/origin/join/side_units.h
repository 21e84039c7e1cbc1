#pragma once

#include <map>

#include "media/stream_reader.h"

namespace mixcast::joiner {

// The access units of the *side tracks* in some seconds of a stream: all audio, and all of the encoder's
// video but the main. Audio comes frame by frame, and a unit is `damaged` unless it is known to be whole.
class SideUnits {
 public:
  struct Unit : AccessUnit {
    std::int64_t picture = 0;  // So many pictures of the main video have begun before it.
    bool overruns = false;     // Bytes follow its PES packet's stuffing, as after a loss of 16 packets.
  };
  struct Track {
    std::vector<Unit> units;  // The `time` of each is its DTS plus its packet's shift.
    std::uint8_t pes_stream = 0;
    bool is_video = false;
  };

  // The stream may begin long before its own tables.
  explicit SideUnits(ByteView tables);

  void add(const TsPacket& packet, std::int64_t shift);
  void finish();

  [[nodiscard]] const std::map<int, Track>& tracks() const { return tracks_; }  // By PID.
  [[nodiscard]] std::int64_t pictures() const { return std::ssize(shots_); }
  [[nodiscard]] std::optional<std::int64_t> first_picture_time() const { return first_picture_time_; }
  // Counts how often the pictures' timestamps have begun anew. Nothing between two shots.
  [[nodiscard]] std::optional<std::int64_t> shot_of(const Unit& unit) const;
  // Among the packets that were added.
  [[nodiscard]] std::size_t place_of(PacketIndex packet) const { return packet - table_packets_; }

 private:
  struct Context {
    std::int64_t shift = 0;
    std::int64_t picture = 0;
    bool is_stuffed = false;  // So it ends a PES packet.
    bool follows_gap = false;
  };

  void take(std::vector<AccessUnit> units);
  [[nodiscard]] bool has_come_to_its_end(const AccessUnit& picture) const;
  [[nodiscard]] bool overruns(const AccessUnit& picture) const;

  StreamReader reader_;
  PacketIndex table_packets_ = 0;
  std::vector<Context> contexts_;  // By packet.
  std::map<int, Track> tracks_;
  std::vector<std::int64_t> shots_;  // By picture.
  std::int64_t last_picture_time_ = 0;
  std::optional<std::int64_t> first_picture_time_;
};

}  // namespace mixcast::joiner
