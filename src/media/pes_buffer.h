#pragma once

#include <deque>

#include "media/access_unit.h"
#include "media/ts_packet.h"

namespace mixcast {

// One track's bytes without their PES headers, from the first that belongs to no finished unit. It remembers
// where each came from.
class PesBuffer {
 public:
  struct Stamps {
    std::int64_t pts = 0;
    std::int64_t dts = 0;

    bool operator==(const Stamps&) const = default;
  };
  // What a PES header says of the first unit that begins in its packet.
  struct Label {
    std::optional<Stamps> stamps;
    bool flagged = false;
  };

  // Returns the bytes that it has added.
  ByteView add(const TsPacket& packet, PacketIndex index);
  // Ignores the rest of the current PES packet.
  void skip_pes() { state_ = State::kOutside; }
  // Moves the first bytes into a unit.
  void take(std::size_t count, AccessUnit& unit);
  void drop(std::size_t count);
  // The label for a unit that begins at the first byte. Each is given out once.
  [[nodiscard]] Label claim_label();

  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] const Fragment& fragment_at(std::size_t offset) const { return part_at(offset).fragment; }
  // The label of the PES packet that holds this byte, unless it has been claimed.
  [[nodiscard]] Label label_at(std::size_t offset) const;
  [[nodiscard]] bool begins_pes(std::size_t offset) const;
  // Whether the current PES packet states a length, and has all of it, or less.
  [[nodiscard]] bool pes_is_complete() const { return state_ == State::kPayload && left_ == 0U; }
  [[nodiscard]] bool pes_is_short() const { return state_ == State::kPayload && left_ > 0U; }
  // Where the current PES packet begins, if its header is incomplete or announces a unit after the `last`.
  [[nodiscard]] std::optional<PacketIndex> announcing_pes(const std::optional<Stamps>& last) const;

 private:
  enum class State { kOutside, kHeader, kPayload };
  struct Part {
    Fragment fragment;
    std::uint64_t position = 0;  // Counts all bytes that were ever added.
    Label label;
  };

  // Returns what follows the header.
  ByteView read_header(ByteView payload);
  [[nodiscard]] const Part& part_at(std::size_t offset) const;

  Bytes bytes_;
  std::deque<Part> parts_;
  std::uint64_t taken_ = 0;
  PacketIndex claimed_ = -1;
  bool flag_ahead_ = false;  // From a packet without payload, for the next PES packet.

  // Of the current PES packet.
  State state_ = State::kOutside;
  PacketIndex pes_packet_ = 0;
  Bytes header_;
  Label label_;
  bool has_payload_ = false;
  std::optional<std::size_t> left_;
};

}  // namespace mixcast
