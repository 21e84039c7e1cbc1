#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/units.h"

namespace mixcast::ingest {

// An encoder that has sent nothing for this long is gone, even if its connection never said so.
inline constexpr Duration kSilenceLimit = 2s;

// One line on stderr, for the organizer.
void tell(std::string_view line);
void tell_refusal(std::string_view who, std::string_view why);

// Our stdout, which one publisher at a time may write MPEG-TS to. Shared between threads.
class Stage {
 public:
  // The right to write, for as long as it lives.
  class Turn {
   public:
    Turn(Stage& stage, std::string who);
    Turn(const Turn&) = delete;
    ~Turn();

    // Passes on whole TS packets only, so that a broken encoder cannot stop the origin.
    void write(ByteView bytes);

   private:
    Stage& stage_;
    std::string who_;
    Bytes partial_;
  };

  // Null, and a refusal is told, while another publisher is on.
  [[nodiscard]] std::unique_ptr<Turn> claim(const std::string& who);
  // Tells a refusal if so.
  [[nodiscard]] bool turns_away(const std::string& who) const;

 private:
  std::atomic<bool> taken_ = false;
};

}  // namespace mixcast::ingest
