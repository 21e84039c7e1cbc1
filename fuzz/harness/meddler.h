#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace mixcast::fuzz {

struct Packet {
  Address from;
  Address to;
  Bytes bytes;
};

// Reads a fuzzer's input as a script of what to do to honest traffic. Starting from true datagrams gets it
// past tokens and cookies. The stand-in cipher protects no content, so to the receiver of a changed datagram
// it is an authenticated neighbor that has turned hostile.
class Meddler {
 public:
  // `old` is the traffic of an earlier event with the same key, for the script to play again.
  explicit Meddler(ByteView script, std::span<const Packet> old = {})
      : script_(script.data(), script.size()), old_(old), spared_(next_gap()) {}

  // What travels instead of that packet.
  [[nodiscard]] std::vector<Packet> meddle(Packet packet);
  [[nodiscard]] bool is_done() { return script_.remaining_bytes() == 0; }

 private:
  enum class Act {
    kPatch,
    kPersist,
    kNudge,
    kRewrite,
    kTransplant,
    kLose,
    kRepeat,
    kHold,
    kMove,
    kReplay,
    kMaxValue = kReplay
  };

  // A lie that one host keeps telling, in every message of one kind.
  struct Habit {
    Address liar;
    std::uint8_t kind = 0;
    std::size_t offset = 0;
    Bytes patch;
  };

  std::vector<Packet> act(Packet packet);
  void patch(Bytes& bytes);
  void persist(const Packet& packet);
  void follow_habits(Packet& packet) const;
  void transplant(Bytes& bytes);
  void choose_replay();
  void replay(Bytes& bytes);
  void nudge(Bytes& bytes);
  void rewrite(Bytes& bytes);
  std::size_t pick_offset(const Bytes& bytes);
  int next_gap();

  FuzzedDataProvider script_;
  std::span<const Packet> old_;
  std::span<const Packet> replaying_;  // These take the place of the next.
  int spared_;                         // How many more packets pass untouched.
  std::optional<Packet> held_;
  Bytes donor_;  // An earlier plaintext.
  std::vector<Habit> habits_;
};

}  // namespace mixcast::fuzz
