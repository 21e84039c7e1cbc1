#include "edge/http/report_site.h"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "host/event_link.h"
#include "protocol/ticket/jwt.h"

namespace mixcast {
namespace {

constexpr Duration kShortestPeriod = 4s;
constexpr Duration kLongestPeriod = 2min;
// So a server hears a sample of 250 pages a second. Each tells all since its last report, so the sums are
// whole.
constexpr Duration kPeriodForEachPage = 4ms;
// Beyond two periods. A page on a full line needs several tries.
constexpr Duration kPatience = 12s;
// Beyond a period, what a page may have to tell that has looked for a server in vain.
constexpr Duration kLongestSearch = 30s;
constexpr Duration kRecent = 8s;
// After a break of the video, until every page has a picture again.
constexpr Duration kRecovery = 4s;
constexpr std::size_t kMostPages = 200'000;
constexpr int kMostPagesOfSite = 1000;
constexpr std::array<std::string_view, 5> kStates{"joining", "playing", "stalled", "away", "gone"};

struct Told {
  std::uint64_t id = 0;
  std::uint64_t serial = 0;
  bool is_gone = false;
  Duration before{};  // The time that it has told of in answered reports,
  Duration clean{};   // and the last of that without a stall.
  ViewerReport report;
};

http::Response refusal(int status, std::string_view why) {
  return {.status = status, .body = fmt::format("{}\n", why), .cache = "no-store"};
}

class Options {
 public:
  explicit Options(std::string_view query) : query_(query) {}

  [[nodiscard]] std::string text(const std::string& name) const { return option_in(query_, name + "="); }
  // 0 if it is absent.
  std::int64_t number(const std::string& name, std::int64_t most = INT32_MAX) {
    const std::string digits = text(name);
    std::int64_t value = 0;
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
    const bool is_good =
        error == std::errc{} && end == digits.data() + digits.size() && value >= 0 && value <= most;
    if (!is_good && !digits.empty()) flaw = fmt::format("{} must be a number from 0 to {}", name, most);
    return is_good ? value : 0;
  }
  std::size_t choice(const std::string& name, std::span<const std::string_view> words) {
    const auto word = std::ranges::find(words, text(name));
    if (word == words.end()) flaw = fmt::format("{} must be one of {}", name, fmt::join(words, ", "));
    return (word - words.begin()) % words.size();
  }

  std::string flaw;

 private:
  std::string_view query_;
};

constexpr int kMostLinks = 64;

Result<Told> read_report(std::string_view query, const Ladder& ladder) {
  Options options{query};
  const std::size_t state = options.choice("state", kStates);
  Told told{.id = static_cast<std::uint64_t>(options.number("id", INT64_MAX)),
            .serial = static_cast<std::uint64_t>(options.number("serial")),
            .is_gone = kStates[state] == "gone",
            .before = options.number("before_ms", INT64_MAX / 1000) * 1ms,
            .clean = options.number("clean_ms", INT64_MAX / 1000) * 1ms};
  told.report = {.state = told.is_gone ? ViewerReport::State::kAway : static_cast<ViewerReport::State>(state),
                 .device = static_cast<Device>(options.choice("device", std::span{kDeviceNames}.first(3))),
                 .rung = find_rung(ladder, options.text("rung")).value_or(kWholeStream),
                 .by_http = options.number("mesh", 1) == 0,
                 .tab_links = static_cast<std::uint8_t>(options.number("links", kMostLinks)),
                 .rtp_links = static_cast<std::uint8_t>(options.number("rtp_links", kMostLinks)),
                 .delay = options.number("delay_ms") * 1ms,
                 .viewing = {.played = options.number("played_ms") * 1ms,
                             .stalled = options.number("stalled_ms") * 1ms,
                             .stalls = options.number("stalls"),
                             .played_kb = options.number("played_kb"),
                             .server_kb = options.number("server_kb"),
                             .peer_kb = options.number("peer_kb")}};
  if (!options.text("start_ms").empty()) told.report.start = options.number("start_ms") * 1ms;
  if (told.id == 0) options.flaw = "id must be a number above 0";
  if (!options.flaw.empty()) return fail("{}", options.flaw);
  return told;
}

}  // namespace

void ReportSite::tick(Instant now) {
  if (now - swept_ < 1s) return;
  swept_ = now;
  for (auto next = pages_.begin(); next != pages_.end();) {
    if (const auto page = next++; now >= page->second.expires) forget(page);
  }
}

http::Response ReportSite::respond(Instant now, EventTime wall_clock, const http::Request& request) {
  if (!reports_.take(now, request.from)) return refusal(429, "too many reports at once");
  auto told = read_report(request.query, event_ ? event_->level.ladder : Ladder{});
  if (!told) return refusal(400, told.error());
  const auto found = admit(now, wall_clock, told->id, request);
  if (!found) return found.error();
  Page& page = (*found)->second;
  if (told->serial < page.serial) return refusal(409, "a later report has come");
  // Until a page has an answer, it tells the same counts again, with what has been added.
  if (std::exchange(page.serial, told->serial) != told->serial) page.account.booked = {};
  // One that comes from another server is in the middle of a minute, which is counted there. One that has
  // stayed from the last event is not.
  if (!page.account.standing) {
    page.account.left_of_minute = told->before > 0s ? 1min - told->before % 1min : Duration{};
    page.account.minute_is_bad = told->clean < told->before % 1min;
  }
  told->report.on_time = on_time_of(now, page, told->report.viewing);
  Tally::Site& votes = sites_.at(page.site).votes;
  tally_.hear(now, votes, page.account, told->report);
  // It keeps its place, or a site could tell of any amount of time under ever new names.
  if (told->is_gone) tally_.forget(votes, page.account);
  page.expires = now + 2 * period() + kPatience;
  return {.type = "application/json", .body = answer_to(request), .cache = "no-store"};
}

tl::expected<ReportSite::Pages::iterator, http::Response> ReportSite::admit(Instant now, EventTime wall_clock,
                                                                            PageId id,
                                                                            const http::Request& request) {
  const bool is_on = event_ && !event_->beacon.beacon.end;
  const auto known = pages_.find(id);
  if (known != pages_.end() && (event_ || option_in(request.query, "state=") == "gone")) return known;
  const bool has_tickets = is_on && event_->beacon.beacon.tickets;
  if (!is_on || (has_tickets && !event_->secrets))
    return tl::unexpected{refusal(503, "this server serves no event")};
  Page page{.site = site_of({request.from.ip}),
            .account = {.booked_until = now - period() - kLongestSearch, .heard = now}};
  if (has_tickets) {
    if (!ticket_checks_.take(now, request.from))
      return tl::unexpected{refusal(429, "too many tickets at once")};
    const auto ticket = ticket::read_ticket(real_crypto(), event_->secrets->issuer(), channel_,
                                            percent_decoded(option_in(request.query, "ticket=")), wall_clock);
    if (!ticket) return tl::unexpected{refusal(403, reason_for(ticket.error()))};
    page.seat = event_->secrets->tag_of(real_crypto(), ticket->seat);
    // A seat is one viewer, however often its page is loaded.
    if (const auto seat = seats_.find(*page.seat); seat != seats_.end()) {
      const auto earlier = pages_.find(seat->second);
      page.account.booked_until = earlier->second.account.booked_until;
      forget(earlier);
    }
  }
  const auto site = sites_.find(page.site);
  if (pages_.size() >= kMostPages || (site != sites_.end() && site->second.pages >= kMostPagesOfSite))
    return tl::unexpected{refusal(503, "this server takes no more reports")};
  ++sites_[page.site].pages;
  if (page.seat) seats_[*page.seat] = id;
  return pages_.emplace(id, page).first;
}

// A break of the video itself is in the totals, but says nothing of how well it is delivered now.
double ReportSite::on_time_of(Instant now, const Page& page, const Viewing& told) const {
  const double before = page.account.standing ? page.account.standing->on_time : 1;
  const Duration stalled = std::max<Duration>(told.stalled - page.account.booked.stalled, 0s);
  const Duration time = std::max<Duration>(told.played - page.account.booked.played, 0s) + stalled;
  if (time == 0s) return before;
  const bool is_excused = !tally_.has_had_video(now, now - time - kRecovery);
  const double latest = is_excused ? 1 : 1 - to_seconds(stalled) / to_seconds(time);
  return before + (latest - before) * std::min(to_seconds(time) / to_seconds(kRecent), 1.0);
}

std::string ReportSite::answer_to(const http::Request& request) const {
  nlohmann::json answer{{"period_ms", period() / 1ms}};
  const auto shard = Address::parse(percent_decoded(option_in(request.query, "shard=")));
  for (const tracking::EdgeContact& edge : edges_) {
    const int index = shard && shard->ip == edge.first_shard.ip ? shard->port - edge.first_shard.port : -1;
    if (index >= 0 && index < edge.shards && !edge.url.empty()) answer["site"] = edge.url;
  }
  return answer.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Duration ReportSite::period() const {
  return std::clamp(std::ssize(pages_) * kPeriodForEachPage, kShortestPeriod, kLongestPeriod);
}

void ReportSite::forget(Pages::iterator page) {
  Site& site = sites_.at(page->second.site);
  tally_.forget(site.votes, page->second.account);
  if (--site.pages == 0) sites_.erase(page->second.site);
  if (page->second.seat) seats_.erase(*page->second.seat);
  pages_.erase(page);
}

}  // namespace mixcast
