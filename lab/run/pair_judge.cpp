#include "lab/run/pair_judge.h"

#include <sstream>

#include "base/term.h"
#include "lab/record/fingerprint.h"

namespace mixcast::lab {
namespace {

// What a replaced origin published this long into its successor's time is not owed to viewers.
constexpr Duration kInFlight = 500ms;

std::vector<Publication> merge(const std::deque<OriginLog>& logs, const SourceStream& source,
                               Duration duration) {
  std::vector<Publication> all;
  for (const OriginLog& log : logs) {
    Publications own{duration};
    log.publish_into(own, source);
    std::ranges::copy(own.all(), std::back_inserter(all));
  }
  std::ranges::stable_sort(all, {}, &Publication::segment);
  return all;
}

std::map<SegmentId, Publication> take_superseded(std::vector<Publication>& all) {
  std::map<SegmentId, Publication> superseded;
  Duration superseded_from = Duration::max();
  for (std::size_t i = all.size(); i-- > 1;) {
    if (is_new_term(all[i - 1].segment, all[i].segment)) superseded_from = all[i].born + kInFlight;
    if (all[i - 1].born <= superseded_from) continue;
    superseded.emplace(all[i - 1].segment, all[i - 1]);
    all.erase(all.begin() + std::ptrdiff_t(i) - 1);
  }
  return superseded;
}

Listing parse_listing(const std::string& text) {
  Listing listing;
  std::istringstream lines{text};
  for (std::string line; std::getline(lines, line);) {
    const auto entry = Event::parse(line, nullptr, false);
    if (entry.is_object())
      listing[entry.value("segment", SegmentId{-1})] = {entry.value("bytes", std::size_t{0}),
                                                        entry.value("sha256", "")};
  }
  return listing;
}

}  // namespace

PairArchive read_pair_archive(const Commands& commands, HostId host, const std::filesystem::path& data) {
  const std::string exported = output_of(commands.archive("export", data)).value_or("");
  return {host, output_of(commands.archive("list", data)).value_or(""), exported.size(),
          sha256_of(as_bytes(exported))};
}

void judge_pair(const std::deque<OriginLog>& logs, const std::array<PairArchive, 2>& archives,
                const SourceStream& source, Record& record) {
  std::vector<Publication> published = merge(logs, source, record.facts.duration);
  record.superseded = take_superseded(published);
  for (const Publication& segment : published) record.publications.add(segment);

  std::vector<Listing> listings;
  for (const PairArchive& archive : archives) {
    const Listing& listing = listings.emplace_back(parse_listing(archive.listing));
    for (const OriginLog& log : logs) {
      if (const auto lost = log.first_missing_from(listing))
        record.archive_faults.push_back(
            fmt::format("the archive of host {} lacks segment {}", archive.host, *lost));
    }
  }
  record.unannounced = find_unannounced(record.publications.all(), listings[0], listings[1], source);
  const PairArchive& first = archives[0];
  if (first.exported_sha256 != archives[1].exported_sha256)
    record.archive_faults.emplace_back("the two archives export different streams");
  if (first.exported_bytes == 0 || first.exported_sha256 != sha256_of(ByteView{source.bytes}.last(std::min(
                                                                first.exported_bytes, source.bytes.size()))))
    record.archive_faults.emplace_back("the export is not the source, with every byte once");
}

}  // namespace mixcast::lab
