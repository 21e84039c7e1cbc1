#include "origin/announcements.h"

#include <fcntl.h>

#include <fstream>

#include "base/crypto/hex.h"
#include "origin/archive/archive_reader.h"
#include "origin/archive/checksum.h"
#include "origin/archive/fields.h"
#include "origin/past/event_map.h"
#include "origin/past/rung_slicer.h"

namespace mixcast {
namespace {

constexpr const char* kFile = "announced";
// To read more would hold up the failover.
constexpr SegmentId kLongestRest = 1000;

const std::string& boot_id() {
  static const std::string kId = [] {
    std::string id;
    std::ifstream{"/proc/sys/kernel/random/boot_id"} >> id;
    return id;
  }();
  return kId;
}

}  // namespace

// The file is not synced, so it counts only in the boot that wrote it.
Announcements::Announcements(EventLog& events, Path data, std::vector<std::string> rung_names)
    : events_(events), data_(std::move(data)), rung_names_(std::move(rung_names)) {
  std::string stored;
  std::ifstream file{data_ / kFile};
  const bool is_whole = !std::getline(file, stored).eof();
  if (const std::string_view line = checked_line(stored).value_or("");
      is_whole && line.starts_with(boot_id() + ' ')) {
    Fields fields{line.substr(boot_id().size() + 1)};
    mark_ = {fields.u32(), fields.number()};
  }
  file_ = Fd{::open((data_ / kFile).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
}

void Announcements::forget(const Path& data) { ::unlink((data / kFile).c_str()); }

void Announcements::note_heard(SegmentId id) {
  if (id > mark_.number) write({mark_.term, id});
  if (of_last_term_.number != 0) of_last_term_.number = std::max(of_last_term_.number, id);
}

void Announcements::note_numbered(SegmentId id, Term term) {
  if (term == mark_.term) return;
  of_last_term_ = mark_;
  write({term, id - 1});
}

void Announcements::note_published(const Segment& segment) {
  if (segment.run.term != mark_.term) return;
  write({mark_.term, segment.id});
  const Mark from = std::exchange(of_last_term_, {});
  if (from.number != 0 && from.number < segment.previous)
    announce_rest({from.term, std::max(from.number, segment.previous - kLongestRest)}, segment);
}

void Announcements::write(Mark mark) {
  mark_ = mark;
  const std::string line =
      line_with_checksum(fmt::format("{} {:010} {:015}", boot_id(), mark.term, mark.number)) + '\n';
  if (::pwrite(file_.get(), line.data(), line.size(), 0) != std::ssize(line)) forget(data_);
}

// The rungs' versions are made as for rewind.
void Announcements::announce_rest(Mark from, const Segment& next) {
  std::vector<Segment> rest;
  const auto add = [&](const Segment& segment) { return rest.push_back(segment), Result<>{}; };
  const auto map = past::EventMap::read(data_, {}, past::EventMap::Runs::kAll);
  if (!map || !read_archive(data_, add, {from.number + 1, next.previous})) return;
  std::erase_if(rest, [&](const Segment& each) { return each.run.event != next.run.event; });
  if (rest.empty()) return;
  const SegmentId first = rest.front().id;
  const bool is_inherited =
      std::ranges::any_of(rest, [&](const Segment& each) { return each.run.term != from.term; });
  const std::size_t end = map->keyframe_from(rest.front().born + 1us);
  const std::size_t begin =
      std::max<std::size_t>(map->keyframe_from(rest.front().born - past::kLeadIn), 1) - 1;
  std::vector<Segment> lead_in = map->read_between(std::min(begin, end), end).segments;
  std::erase_if(lead_in, [&](const Segment& each) { return each.id >= first; });

  const past::RungSlicer slicer{rung_names_, std::move(lead_in), std::move(rest)};
  events_.set_ladder(slicer.ladder());
  for (LadderSplitter::Split split : slicer.splits()) {
    if (!split.versions.empty()) split.segment.keyframe = split.switch_point;
    events_.published(split.segment, sha256_hex(split.segment.media), split.versions, is_inherited);
  }
}

}  // namespace mixcast
