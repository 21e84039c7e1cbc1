#pragma once

#include "protocol/wire/messages.h"

namespace mixcast::wire {

inline constexpr std::size_t kMaxMessages = 24;

// A link's plaintext. Each message has a kind and a length, so a host skips kinds that are newer than itself,
// and new fields at the end of a kind that it knows. Coded and Probe spend no byte on a length: they run to
// the plaintext's end, and so come last.
struct Packet {
  Stamp stamp = 0;
  Few<Message, kMaxMessages> messages;
};
inline constexpr std::size_t kStampBytes = 2;

// The most that a message can take, not counting a row, a seal or padding.
inline constexpr std::size_t kCodedOverhead = 2 + kSegmentHeaderBytes;
inline constexpr std::size_t kProbeOverhead = 3;
inline constexpr std::size_t kMinStatusBytes = 37;
inline constexpr std::size_t kMaxStatusBytes =
    kMinStatusBytes + kLanes + 1 + 8 + 4 * Holdings::kRuns + kLanes * (15 + 3 + 2 * Path::static_capacity);
inline constexpr std::size_t kPassBytes = 2 + std::max(sizeof(Pass), sizeof(PassKey));
inline constexpr std::size_t kMaxNoteBytes = 40;  // Any other message.

// Views in `packet` point into `plaintext`. False if any part is malformed.
[[nodiscard]] bool parse(ByteView plaintext, Packet& packet);

void write(Writer& out, const Message& message);
void write_header(Writer& out, const SegmentHeader& header);
[[nodiscard]] SegmentHeader read_header(Reader& in);

}  // namespace mixcast::wire
