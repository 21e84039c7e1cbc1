#pragma once

#include "edge/http/page_details.h"
#include "edge/shard/bulletin_reader.h"

namespace mixcast {

// A page's details as the documents of a bulletin: the start and the title on a line each, and then the
// poster, if there is one. It remembers the last poster, so that it hashes each only once.
class PageDocuments {
 public:
  [[nodiscard]] std::vector<tracking::Document> write(const PageDetails& details);
  // Nothing until the text has come.
  [[nodiscard]] std::optional<PageDetails> read(const BulletinReader& bulletin);

 private:
  SharedPoster poster_;
  tracking::Document poster_document_;
};

}  // namespace mixcast
