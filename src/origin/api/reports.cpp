#include "origin/api/reports.h"

#include "origin/api/requests.h"
#include "origin/api/routes.h"
#include "origin/archive/checksum.h"

namespace mixcast::api {
namespace {

constexpr Duration kSavePeriod = 5s;
// A server that has just started or woken may hear of an End that is long past.
constexpr Duration kAbsence = 3s;
constexpr Duration kWitnessAfter = 5s;
// Servers send running totals, so a second that is left out loses none of their counts.
constexpr int kMostWaiting = 10;
constexpr std::size_t kMaxFileBytes = 64 << 20;

}  // namespace

Reports::~Reports() {
  worker_.post([this](const std::stop_token&) { save(); });
}

void Reports::note(EventNumber event, Chronicle::Second second) {
  const Instant now = host_now();
  if (now - std::exchange(noted_, now) > kAbsence) here_since_ = now;
  second.is_witness = is_witness();
  if (const EventNumber last = std::exchange(noted_event_, event); last != event || second.is_over)
    close(last);
  if (event == 0 || waiting_ >= kMostWaiting) return;
  ++waiting_;
  worker_.post([this, event, second = std::move(second)](const std::stop_token&) {
    --waiting_;
    if (event != event_ || !open_) turn_to(event);
    if (open_ && open_->note(second)) is_unsaved_ = true;
    if (second.is_over || host_now() - saved_ >= kSavePeriod) save();
  });
}

bool Reports::is_witness() const {
  const Instant now = host_now();
  return now - noted_ <= kAbsence && now - here_since_ >= kWitnessAfter;
}

void Reports::close(EventNumber event) {
  if (!is_witness() || waiting_ >= kMostWaiting) return;
  worker_.post([this, event](const std::stop_token&) {
    if (event == event_ && open_ && open_->close()) is_unsaved_ = true;
    save();
  });
}

void Reports::describe(EventNumber event, std::function<void(Result<json>)> take) {
  worker_.post([this, event, take = std::move(take)](const std::stop_token&) {
    take((event == event_ ? open_ : read(event)).map([&](const Chronicle& report) {
      json shown = report.describe();
      shown["complete"] = report.is_complete(event >= event_);
      return shown;
    }));
  });
}

Result<Chronicle> Reports::read(EventNumber event) const {
  const Path path = path_of(event);
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  return read_file(path, kMaxFileBytes).and_then([&](const Bytes& bytes) {
    const std::string text{bytes.begin(), bytes.end()};
    return Chronicle::parse(fits_checksum(text) ? text : "").map_error([&](const std::string& why) {
      return fmt::format("{}: {}. Remove it to begin the event's report anew", path.string(), why);
    });
  });
}

// A file that cannot be read is not replaced.
void Reports::turn_to(EventNumber event) {
  save();
  if (std::exchange(event_, event) != event) has_warned_ = is_unsaved_ = false;
  open_ = read(event);
  if (!open_ && !std::exchange(has_warned_, true)) warn(open_.error());
}

void Reports::save() {
  if (!is_unsaved_) return;
  saved_ = host_now();
  const Result<> saved = replace_file(path_of(event_), json_with_checksum(open_->stored()));
  is_unsaved_ = !saved;
  if (!saved && !std::exchange(has_warned_, true))
    warn(fmt::format("the event's report is not saved: {}", saved.error()));
}

Reply get_report(const Call& call) {
  return get_event(call)
      .and_then([&](const http::Response&) { return parse_event_id(call.name); })
      .map([&](EventNumber id) {
        return defer([&](const std::function<void(Reply)>& reply) {
          call.controls.reports.describe(
              id, [reply, event = describe_event(call.controls, id)](Result<json> report) {
                if (!report) return reply(refuse(500, "report_unreadable", "{}", report.error()));
                (*report)["event"] = event;
                reply(answer(*report));
              });
        });
      });
}

}  // namespace mixcast::api
