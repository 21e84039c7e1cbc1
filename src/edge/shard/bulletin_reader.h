#pragma once

#include "edge/tracker/bulletin_board.h"

namespace mixcast {

// Follows at an edge what the organizer tells it, and fetches the documents that this names. It keeps to the
// tracker with the highest rank for as long as that answers.
class BulletinReader {
 public:
  explicit BulletinReader(const Crypto& crypto) : crypto_(crypto) {}

  void hear(Instant now, const Address& tracker, const tracking::Bulletin& bulletin);
  // It takes only the piece that it wants next. The next report asks again for those after a lost one.
  void take(const tracking::DocumentPiece& piece);
  [[nodiscard]] std::optional<tracking::DocumentPlace> wanted_from(const Address& tracker) const;

  [[nodiscard]] bool is_drained() const { return bulletin_.drained; }
  // The last one in that position that came whole, or null.
  [[nodiscard]] const std::shared_ptr<const std::string>& document(std::size_t index) const {
    return whole_.at(index).bytes;
  }

 private:
  // The position of the first document that is not here, or one past the last.
  [[nodiscard]] std::size_t first_missing() const;

  const Crypto& crypto_;
  Address tracker_;
  Instant heard_ = kLongAgo;
  tracking::Bulletin bulletin_;
  std::array<tracking::Document, tracking::kMaxDocuments> whole_;
  struct Part {
    std::uint64_t tag = 0;
    std::string bytes;
  };
  std::array<Part, tracking::kMaxDocuments> parts_;
};

}  // namespace mixcast
