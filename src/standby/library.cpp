#include "standby/library.h"

namespace mixcast::standby {
namespace {

constexpr std::size_t kInMemory = 512;
constexpr Duration kMoment = 500ms;

void keep(std::deque<Segment>& newest, const Segment& segment) {
  newest.push_back(segment);
  if (newest.size() > kInMemory) newest.pop_front();
}

}  // namespace

Library::Library(Path data, Retention retention)
    : data_(std::move(data)),
      retention_(retention),
      thread_([this](const std::stop_token& stop) { take_stock(stop); }) {}

void Library::take_stock(const std::stop_token& stop) {
  std::ignore = read({}, [&](const Segment& segment) -> Result<> {
    const std::lock_guard lock{mutex_};
    held_.add(segment.id);
    return stop.stop_requested() ? Result<>{fail("stopped")} : Result<>{};
  });
  open_ = true;
}

void Library::note_published(const Segment& segment) {
  const std::lock_guard lock{mutex_};
  held_.add(segment.id);
  published_.add(segment.id);
  keep(newest_, segment);
  news_.notify_all();
}

Result<> Library::store_copies(std::vector<Segment> segments) {
  const std::lock_guard writing{writing_};
  {
    const std::lock_guard lock{mutex_};
    std::erase_if(segments, [&](const Segment& segment) { return contains(held_, segment.id); });
    for (const Segment& segment : segments) keep(arrivals_, segment);
  }
  for (std::span<const Segment> rest = segments; !rest.empty();) {
    std::size_t count = 1;
    while (count < rest.size() && rest[count].id == rest[count - 1].id + 1) ++count;
    if (auto committed = commit(rest.first(count)); !committed) return committed;
    rest = rest.subspan(count);
  }
  return {};
}

Result<> Library::commit(std::span<const Segment> consecutive) {
  if (!copies_) {
    auto opened = Archive::open_copies(data_, disk_, retention_);
    if (!opened) return fail("{}", opened.error());
    copies_.emplace(std::move(*opened));
    last_copy_ = 0;
  }
  if (consecutive.front().id != std::exchange(last_copy_, consecutive.back().id) + 1) copies_->end_chunk();
  Result<> committed = copies_->commit(consecutive);
  if (!committed) copies_.reset();
  const std::lock_guard lock{mutex_};
  if (committed) held_.add(Numbers::interval_type::closed(consecutive.front().id, consecutive.back().id));
  return committed;
}

std::deque<Segment> Library::take_arrivals() {
  const std::lock_guard lock{mutex_};
  return std::exchange(arrivals_, {});
}

Numbers Library::held() const {
  const std::lock_guard lock{mutex_};
  return held_;
}

Numbers Library::await_published(const Numbers& known, const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  news_.wait_for(lock, stop, kMoment, [&] { return !(published_ - known).empty(); });
  return published_ - known;
}

Result<> Library::read(SegmentRange range, const std::function<Result<>(const Segment&)>& visit) const {
  std::vector<Segment> found;
  {
    const std::lock_guard lock{mutex_};
    for (const Segment& segment : newest_) {
      if (segment.id == range.first + std::ssize(found) && range.contains(segment.id))
        found.push_back(segment);
    }
  }
  Result<> visited;
  if (found.empty() || found.back().id != range.last) {
    std::ignore = read_archive(
        data_, [&](const Segment& segment) { return visited = visit(segment); }, range);
    return visited;
  }
  for (auto each = found.begin(); each != found.end() && visited; ++each) visited = visit(*each);
  return visited;
}

}  // namespace mixcast::standby
