#include "lab/check/durable.h"

#include <fmt/core.h>

#include <map>

namespace mixcast::lab {
namespace {

void check_numbers(std::span<const Publication> published, Violations& violations) {
  for (std::size_t i = 1; i < published.size(); ++i) {
    if (published[i].segment > published[i - 1].segment) continue;
    violations.add(Promise::kDurable, {.at = published[i].published,
                                       .cause = fmt::format("published segment {} after {}",
                                                            published[i].segment, published[i - 1].segment)});
  }
}

void check_archive(const ArchiveListing& archive, std::span<const Publication> owed, Violations& violations) {
  std::map<SegmentId, ArchiveListing::Entry> stored;
  for (const auto& entry : archive.entries) stored.emplace(entry.segment, entry);
  for (const Publication& segment : owed) {
    const auto found = stored.find(segment.segment);
    const bool missing = found == stored.end();
    if (missing || found->second.size != segment.size || found->second.fingerprint != segment.fingerprint) {
      violations.add(Promise::kDurable,
                     {.at = segment.published,
                      .cause = fmt::format("the archive has {} segment {}", missing ? "lost" : "changed",
                                           segment.segment)});
    }
  }
}

}  // namespace

void check_durable(const Record& record, Violations& violations) {
  check_numbers(record.publications.all(), violations);
  for (const std::string& fault : record.archive_faults)
    violations.add(Promise::kDurable, {.at = record.facts.duration, .cause = fault});
  std::vector<Publication> owed;
  for (const ArchiveListing& archive : record.archives) {
    std::erase_if(owed, [&](const Publication& segment) { return segment.published > archive.disk_as_of; });
    std::ranges::copy_if(record.publications.all(), std::back_inserter(owed),
                         [&](const Publication& segment) {
                           return Span{archive.started, archive.listed}.contains(segment.published);
                         });
    check_archive(archive, owed, violations);
  }
}

}  // namespace mixcast::lab
