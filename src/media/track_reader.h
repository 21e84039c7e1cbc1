#pragma once

#include "media/parameter_sets.h"
#include "media/pes_buffer.h"
#include "media/program.h"
#include "media/stream_timeline.h"

namespace mixcast {

// Each picture passes all three lists, in this order, and often the first two with one packet. In those it
// has no bytes, and only its first fragment. Other units are only `finished`.
struct UnitEvents {
  std::vector<AccessUnit> begun;   // Its place, its times and `flagged` are known.
  std::vector<AccessUnit> judged;  // Its first slice has come, so all is known but `damaged`.
  std::vector<AccessUnit> finished;
};

// StreamReader's part for one track.
class TrackReader {
 public:
  struct Output {
    StreamTimeline& timeline;
    UnitEvents& events;
  };
  struct Added {
    bool follows_gap = false;
    ByteView elementary;
    bool is_repeat = false;
    bool spoils_pes = false;
  };

  TrackReader(int pid, ElementaryStream::Kind kind, ElementaryStream::Syntax syntax)
      : pid_(pid), kind_(kind), syntax_(syntax) {}

  Added add(const TsPacket& packet, PacketIndex index, Output out);
  void flush(Output out);
  // For each new PMT that lists the track.
  void follow(const ElementaryStream& stream, Output out);

  [[nodiscard]] ElementaryStream::Kind kind() const { return kind_; }
  [[nodiscard]] bool is_video() const { return kind_ == ElementaryStream::Kind::kVideo; }
  [[nodiscard]] const ParameterSets& parameter_sets() const { return sets_; }
  [[nodiscard]] std::optional<PacketIndex> unjudged_from() const;

 private:
  // How far the search for NAL units has come. Offsets are into the buffer.
  struct Scan {
    std::size_t next = 0;
    std::optional<std::size_t> unread;  // A NAL unit that is read once its end is known.
  };

  void split_sections(const TsPacket& packet, PacketIndex index, Output out);
  void split_audio(Output out);
  void split_by_pes(std::size_t added, Output out);
  void look_for_delimiter(std::size_t added, Output out);
  void split_nal_units(bool at_end, Output out);
  [[nodiscard]] bool is_announced(std::size_t at) const;
  [[nodiscard]] bool opens_picture(const Nal& nal, std::size_t at) const;
  void read_whole_nal(std::size_t end);
  void read_slice(const Nal& slice, Output out);
  void break_off(bool damaged, Output out);

  void begin(std::optional<std::int64_t> duration, Output out);
  void judge(Output out);
  void finish(std::size_t size, Output out);
  [[nodiscard]] Nal nal_at(std::size_t from, std::size_t to) const;
  [[nodiscard]] bool may_have_nal_units() const;

  int pid_;
  ElementaryStream::Kind kind_;
  ElementaryStream::Syntax syntax_;
  Continuity continuity_;
  Repeats repeats_;
  SectionReader sections_;
  PesBuffer buffer_;

  std::optional<AccessUnit> open_;  // It begins at the buffer's first byte.
  bool judged_ = false;
  std::optional<PesBuffer::Stamps> last_stamps_;
  std::optional<PesBuffer::Stamps> next_;  // For a unit without its own.
  std::optional<std::int64_t> step_;
  std::int64_t units_since_stamp_ = 0;

  // Until a track shows start codes it is split by PES packets, like video in a codec that is not known here.
  bool has_nal_units_ = false;
  std::optional<std::size_t> new_pes_;  // Where one begins of which too little has come to tell.
  Scan scan_;
  ParameterSets sets_;
  bool in_sync_ = false;  // The buffer begins where an audio frame has ended.
};

}  // namespace mixcast
