#include "edge/page_documents.h"

#include <sstream>

namespace mixcast {
namespace {

tracking::Document document_of(const std::string& bytes) {
  return {tracking::tag_of_document(real_crypto(), bytes), std::make_shared<std::string>(bytes)};
}

}  // namespace

std::vector<tracking::Document> PageDocuments::write(const PageDetails& details) {
  const tracking::Document text = document_of(
      fmt::format("{}:{}:{}:{:d}:{:d} {}\n{}", details.past_port, details.event, details.mesh_percent,
                  details.is_carried, details.browser_rtp, details.starts_at, details.title));
  if (!details.poster) return {text};
  if (std::exchange(poster_, details.poster) != details.poster)
    poster_document_ = document_of(poster_->bytes);
  return {text, poster_document_};
}

std::optional<PageDetails> PageDocuments::read(const BulletinReader& bulletin) {
  const auto& text = bulletin.document(0);
  const auto& picture = bulletin.document(1);
  if (!text) return std::nullopt;
  if (std::exchange(poster_document_.bytes, picture) != picture)
    poster_ = picture ? make_poster(*picture).value_or(nullptr) : nullptr;
  const std::size_t line_end = text->find('\n');
  const std::string line = text->substr(0, line_end);
  PageDetails details{text->substr(line_end + 1), line.substr(line.find(' ') + 1), poster_};
  std::istringstream numbers{line.substr(0, line.find(' '))};
  char colon = 0;
  numbers >> details.past_port >> colon >> details.event >> colon >> details.mesh_percent >> colon >>
      details.is_carried >> colon >> details.browser_rtp;
  return details;
}

}  // namespace mixcast
