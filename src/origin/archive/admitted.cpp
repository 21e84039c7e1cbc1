#include "origin/archive/admitted.h"

#include <sstream>

namespace mixcast {

std::optional<AdmittedEncoder> parse_admission(const Path& file) {
  std::istringstream name{file.filename()};
  std::int64_t us = 0;
  if (std::string digest; (name >> us).ignore() >> digest && us >> 60 == 0)
    return AdmittedEncoder{file, EventTime{us * 1us}, digest};
  return std::nullopt;
}

Result<std::vector<AdmittedEncoder>> list_admissions(const Path& data) {
  const Path folder = admitted_in(data);
  std::vector<AdmittedEncoder> all;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    if (auto encoder = parse_admission(entry->path())) all.push_back(std::move(*encoder));
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return fail("cannot read {}: {}", folder.string(), error.message());
  return all;
}

}  // namespace mixcast
