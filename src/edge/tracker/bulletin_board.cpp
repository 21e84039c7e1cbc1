#include "edge/tracker/bulletin_board.h"

namespace mixcast::tracking {
namespace {

constexpr std::size_t kPiecesPerReport = 24;  // The largest poster takes an edge 3 s.
constexpr double kPiecesPerSecond = 500;      // 5 Mbit/s of the origin's uplink.

}  // namespace

std::optional<Bulletin> BulletinBoard::bulletin_for(const std::string& edge) const {
  if (!posting_) return std::nullopt;
  Bulletin bulletin{posting_->rank, posting_->drained_edges.contains(edge)};
  for (const auto& [tag, bytes] : posting_->documents)
    bulletin.documents.push_back({tag, static_cast<std::uint32_t>(bytes->size())});
  return bulletin;
}

std::vector<DocumentPiece> BulletinBoard::pieces_for(Instant now, const SignedEdgeReport& report) {
  if (!posting_ || !report.wanted) return {};
  const auto document = std::ranges::find(posting_->documents, report.wanted->tag, &Document::tag);
  if (document == posting_->documents.end()) return {};
  std::vector<DocumentPiece> pieces;
  for (DocumentPlace next = *report.wanted;
       next.offset < document->bytes->size() && pieces.size() < kPiecesPerReport &&
       allowance_.take(now, 1, kPiecesPerSecond, kEdgeReportPeriod);
       next.offset += kDocumentPieceBytes)
    pieces.push_back({report.report.token, next, document->bytes->substr(next.offset, kDocumentPieceBytes)});
  return pieces;
}

}  // namespace mixcast::tracking
