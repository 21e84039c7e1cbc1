#include "edge/shard/bulletin_reader.h"

namespace mixcast {

using namespace tracking;

void BulletinReader::hear(Instant now, const Address& tracker, const Bulletin& bulletin) {
  constexpr Duration kSilence = 8 * kEdgeReportPeriod;
  if (tracker != tracker_ && bulletin.rank <= bulletin_.rank && now - heard_ < kSilence) return;
  std::tie(tracker_, heard_, bulletin_) = std::tie(tracker, now, bulletin);
  for (std::size_t i = 0; i < bulletin.documents.size(); ++i) {
    if (parts_[i].tag != bulletin.documents[i].tag) parts_[i] = {bulletin.documents[i].tag};
  }
  std::fill(whole_.begin() + bulletin.documents.size(), whole_.end(), Document{});
}

void BulletinReader::take(const DocumentPiece& piece) {
  if (piece.place != wanted_from(tracker_)) return;
  const std::size_t index = first_missing();
  auto& [tag, bytes] = parts_[index];
  bytes += piece.bytes;
  if (bytes.size() < std::min<std::size_t>(bulletin_.documents[index].offset, kMaxDocumentBytes)) return;
  if (tag_of_document(crypto_, bytes) == tag) whole_[index] = {tag, std::make_shared<std::string>(bytes)};
  bytes.clear();
}

std::optional<DocumentPlace> BulletinReader::wanted_from(const Address& tracker) const {
  const std::size_t index = first_missing();
  if (tracker != tracker_ || index == bulletin_.documents.size()) return std::nullopt;
  return DocumentPlace{parts_[index].tag, static_cast<std::uint32_t>(parts_[index].bytes.size())};
}

std::size_t BulletinReader::first_missing() const {
  const std::vector<DocumentPlace>& named = bulletin_.documents;
  return std::ranges::mismatch(named, whole_, {}, &DocumentPlace::tag, &Document::tag).in1 - named.begin();
}

}  // namespace mixcast
