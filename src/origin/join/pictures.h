#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/units.h"
#include "media/stream_reader.h"
#include "origin/join/pes_losses.h"

namespace mixcast::joiner {

// In ticks. RTMP counts whole milliseconds, and each connection rounds in its own way.
inline constexpr std::int64_t kRounding = 2 * kTsTicksPerSecond / 1000;
inline constexpr std::int64_t kLongestFrame = kTsTicksPerSecond;
inline constexpr std::int64_t kMostJitter = kTsTicksPerSecond / 10;

// Whether so many ticks without audio are lost packets, and neither jitter nor a pause.
constexpr bool is_audio_loss(std::int64_t missing) {
  return missing > kMostJitter && missing < kLongestFrame;
}

constexpr Duration duration_of(std::int64_t ticks) { return ticks * 1000 / kTsTicksPerSecond * 1ms; }

// One picture in a stream, with the tables before it and the audio after it. After a gap, the audio before it
// is its own too. Positions count the stream's bytes. The digests leave out what muxers add, and are 0 if
// they are not known.
struct Picture {
  std::int64_t dts = 0;  // In ticks of 90 kHz. It does not wrap.
  Duration born{};       // Since the epoch of the caller's clock.
  std::int64_t begin = 0;
  std::int64_t video_begin = 0;
  std::int64_t end = 0;

  std::uint64_t digest = 0;
  std::uint64_t opening = 0;  // Of its first bytes, which an incomplete picture has too.
  std::int64_t coded_bytes = 0;
  // How far behind `video_begin` its packets go on after a loss. Those may be another picture's, so the three
  // above leave them out.
  std::optional<int> resumes_at;
  // Before a gap, the counter may hide a loss or suggest one. But stuffing shows that a picture has come to
  // its end, and more so if the stream goes on unbroken from there.
  enum class Ending : std::int8_t { kSpoiled = -1, kUnseen, kStuffed, kFollowed } ending = Ending::kUnseen;
  std::uint64_t audio = 0;      // Of the first bytes of the first PES packet of audio that begins here.
  std::int64_t audio_lead = 0;  // That packet's timestamp, less the picture's.
  // Of a stream's last picture: where its AAC ends, less the picture's timestamp.
  std::optional<std::int64_t> audio_end;

  int carry = 0;  // If its PES packet begins with the end of the picture before: how far into that it begins.
  bool keyframe = false;
  bool realigned = false;   // A standby has moved its timestamps from here on (see Reserve).
  bool reconnects = false;  // Another RTMP connection begins here, perhaps with other timestamps.
  bool damaged = false;
  bool lost_packets = false;  // A loss shows here, and no new encoder explains it.
  bool lacks_audio = false;   // Packets of another track may have been lost here.
};

// Pictures whose timestamps rise without a break. The last one may be incomplete.
using Shot = std::span<const Picture>;

// Lists the pictures of MPEG-TS that may begin and end at any packet. It keeps only the last one's bytes.
class PictureIndex {
 public:
  void add(ByteView media, Duration born);
  // Until the tables have come, the first video is taken for the main one. Another index's tables can stand
  // in for them, if they list that video.
  [[nodiscard]] bool lacks_tables() const { return is_guessing_ && guessed_pid_; }
  void learn_from(const PictureIndex& other);
  // Forgets the pictures that end before `position`.
  void forget_before(std::int64_t position);

  [[nodiscard]] std::vector<Picture> pictures() const;
  // Whether a picture that begins there or later is at least one frame too far from the one before. Only a
  // steady frame rate can show that. An encoder that drops frames by itself looks the same.
  [[nodiscard]] bool skips_from(std::int64_t position) const;
  [[nodiscard]] std::int64_t size() const { return size_; }
  // The stream was made from RTMP, so its timestamps count from the start of one connection.
  [[nodiscard]] bool is_remuxed() const { return remuxed_; }

 private:
  struct OtherTrack {
    std::int64_t position = 0;        // Of its latest PES packet.
    std::optional<std::int64_t> dts;  // Of that.
    PesLosses losses;
    bool restarts = false;  // Another encoder has begun since.
    bool restarts_at_zero =
        false;  // One has, if this track also counts from 0, like the tables and the video.
    std::optional<std::int64_t> next_dts;
    std::int64_t unit_position = 0;  // Of the one with its latest whole frame.
  };

  void settle_on(std::optional<int> video_pid);
  void read_again(int video_pid);
  void add_packet(const TsPacket& packet, Duration born);
  [[nodiscard]] bool begins_connection(const TsPacket& video);
  void note_keyframe(const TsPacket& video, const PacketReading& reading);
  void note_ending(const TsPacket& packet, const PacketReading& reading);
  void excuse_restart(const TsPacket& video);
  void add_other(const TsPacket& packet, const PacketReading& reading);
  void begin_picture(const AccessUnit& unit, Duration born);
  void mark_lack_from(std::int64_t position);

  StreamReader reader_;
  std::vector<std::pair<Bytes, Duration>> before_tables_;  // With their births.
  bool is_guessing_ = true;                                // Which PID has the video.
  std::optional<int> guessed_pid_;
  std::vector<Picture> pictures_;
  std::map<int, OtherTrack> others_;  // By PID.
  std::int64_t size_ = 0;
  std::int64_t last_lack_ = -1;       // Where a loss of audio has last shown.
  bool loss_may_be_restart_ = false;  // Since the last video packet, counters have only jumped to 0.
  bool follows_stuffing_ = false;     // Of the video, in the last packet of any track.
  bool remuxed_ = false;
  int pat_counter_ = -1;
  std::pair<int, int> counters_{-1, -1};  // The PAT's and its own, at the last video packet.
  bool realigned_ = false;                // From the next picture on.
  std::optional<std::int64_t> tables_;    // Where the first PAT since the last video packet is.
  std::optional<std::int64_t> resumed_;   // Likewise for the first PES packet of another track after a leap.
  std::int64_t pes_lead_ = 0;             // Where the latest PES packet of video begins, with its tables.
};

[[nodiscard]] std::vector<Shot> shots_of(std::span<const Picture> pictures);

struct Found {
  std::size_t index = 0;  // Of the picture with that timestamp, or else of the first later one.
  bool found = false;
};
[[nodiscard]] Found find_picture(Shot shot, std::int64_t dts);

// In ticks: the longest step from one picture to the next in which no frame is missing. 0 for one picture.
[[nodiscard]] std::int64_t longest_step(Shot shot);

// Where an access unit's slices begin, behind the delimiter, parameter sets and SEI that muxers add or drop.
[[nodiscard]] std::size_t slices_begin(ByteView unit);

}  // namespace mixcast::joiner
