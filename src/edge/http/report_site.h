#pragma once

#include "base/fair_share.h"
#include "edge/tracker/tally.h"
#include "platform/http/message.h"
#include "protocol/tracking/event_state.h"
#include "protocol/tracking/messages.h"

namespace mixcast {

// Takes pages' reports, and sums them (docs/spec/reports.md). It knows a page only while that goes on
// reporting, and nothing of one page leaves it.
class ReportSite {
 public:
  explicit ReportSite(const ChannelId& channel) : channel_(channel) {}

  // Without one, pages are sent on to another server.
  void set_event(const std::optional<EventState>& event) { event_ = event; }
  // A page in the mesh of one of them is told to report there.
  void set_edges(std::vector<tracking::EdgeContact> edges) { edges_ = std::move(edges); }
  void note_video(Instant now) { tally_.note_video(now); }
  // Call it several times a second.
  void tick(Instant now);
  [[nodiscard]] http::Response respond(Instant now, EventTime wall_clock, const http::Request& request);

  [[nodiscard]] const Experience& sums() const { return tally_.sums(); }

 private:
  using PageId = std::uint64_t;
  struct Site {
    Tally::Site votes;
    int pages = 0;
  };
  struct Page {
    Address site;
    std::uint64_t serial = 0;
    Instant expires;
    Tally::Account account;
    std::optional<std::uint64_t> seat;
  };
  using Pages = std::map<PageId, Page>;

  [[nodiscard]] tl::expected<Pages::iterator, http::Response> admit(Instant now, EventTime wall_clock,
                                                                    PageId id, const http::Request& request);
  [[nodiscard]] double on_time_of(Instant now, const Page& page, const Viewing& told) const;
  [[nodiscard]] Duration period() const;
  [[nodiscard]] std::string answer_to(const http::Request& request) const;
  void forget(Pages::iterator page);

  ChannelId channel_;
  std::optional<EventState> event_;
  std::vector<tracking::EdgeContact> edges_;
  Tally tally_;
  Pages pages_;
  std::map<Address, Site> sites_;
  std::map<std::uint64_t, PageId> seats_;
  FairRate reports_{10'000, 1s, 1000};
  FairRate ticket_checks_{2000, 1s, 1000};
  Instant swept_ = kLongAgo;
};

}  // namespace mixcast
