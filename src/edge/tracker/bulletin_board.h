#pragma once

#include <memory>
#include <set>

#include "base/token_bucket.h"
#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

struct Document {
  std::uint64_t tag = 0;
  std::shared_ptr<const std::string> bytes;
};

// Holds at a tracker what the organizer tells the edges.
class BulletinBoard {
 public:
  struct Posting {
    std::int64_t rank = 0;  // See Bulletin.
    std::set<std::string> drained_edges;
    std::vector<Document> documents;
  };

  void post(Posting posting) { posting_ = std::move(posting); }
  [[nodiscard]] std::optional<Bulletin> bulletin_for(const std::string& edge) const;
  // The next few of what that edge wants, as far as the allowance of all edges reaches.
  [[nodiscard]] std::vector<DocumentPiece> pieces_for(Instant now, const SignedEdgeReport& report);

 private:
  std::optional<Posting> posting_;
  TokenBucket allowance_;
};

}  // namespace mixcast::tracking
