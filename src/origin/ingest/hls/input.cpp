#include "origin/ingest/hls/input.h"

#include "origin/ingest/hls/publisher.h"

namespace mixcast::ingest {
namespace {

using namespace hls;

constexpr Duration kRetryPeriod = 500ms;

struct Sighting {
  Lineup lineup;
  bool is_under_way = false;
};

// A refusal of a media playlist shows here too, so that it comes at the start.
tl::expected<Sighting, Trouble> probe(http::Downloader& downloader, const Site& site, Judging judging) {
  return fetch_lineup(downloader, site).and_then([&](const Lineup& lineup) {
    std::string ignored;
    return fetch_playlist(downloader, lineup.tracks.front().uri, site.wishes, judging, ignored)
        .map([&](const Playlist& playlist) {
          return Sighting{lineup, !playlist.entries.empty()};
        });
  });
}

Lineup await_lineup(http::Downloader& downloader, const Site& site, Judging judging) {
  for (std::string told;; std::this_thread::sleep_for(kRetryPeriod)) {
    const auto found = probe(downloader, site, judging);
    if (found) return found->lineup;
    if (std::exchange(told, found.error().why) != found.error().why)
      tell("waiting for the packager: " + told);
  }
}

// What earlier runs of this program have left in the data folder.
struct Legacy {
  Ledger own;  // This event's.
  Ledger closed;
  std::string loss;

  Legacy(const Path& data, const Site& site) : own{.site = digest_of(http::public_part(site.url))} {
    if (data.empty()) return;
    const auto stored = LedgerFile::read(data / kHlsLedger);
    if (!stored) loss = "the place in the playlist: " + stored.error();
    if (stored && *stored && (*stored)->is_ahead) loss = "the segment that was being logged at the crash";
    if (stored && *stored && (*stored)->site == own.site) own = **stored;
    closed = LedgerFile::read(data / kClosedHlsLedger).value_or(std::nullopt).value_or(Ledger{});
  }

  [[nodiscard]] Judging judging() const { return own.pages.empty() ? Judging::kWhole : Judging::kByEntry; }
};

// A track that is new in mid-event begins where the others had got to.
std::vector<TrackFollower::Start> starts_for(const Lineup& lineup, const Legacy& legacy, Instant since,
                                             bool is_under_way) {
  std::optional<Instant> reached;
  for (const Ledger::Page& page : legacy.own.pages) {
    if (page.account) reached = std::max(page.account->came_at, reached.value_or(kLongAgo));
  }
  const Ledger own = legacy.own.turned_to(lineup);
  const Ledger closed = legacy.closed.turned_to(lineup);
  std::vector<TrackFollower::Start> starts;
  for (std::size_t track = 0; track < lineup.tracks.size(); ++track) {
    const std::optional<Account>& account = own.pages[track].account;
    starts.push_back({.account = account ? account : closed.pages[track].account,
                      .resumes = account.has_value(),
                      .since = reached.value_or(since),
                      .is_under_way = is_under_way && !reached});
  }
  return starts;
}

}  // namespace

Result<> follow_hls(const std::string& url, bool is_carried, Stage& stage) {
  const InputPlan& plan = stage.plan();
  const Site site{url, {is_carried, !plan.renditions.empty(), plan.programs, plan.rung_names}};
  const Instant since = host_now();
  const Path data = Path{plan.log_folder}.parent_path();
  Legacy legacy{data, site};
  http::Downloader downloader{site.session, {}};
  const auto first = probe(downloader, site, legacy.judging());
  if (!first && first.error().is_refusal && legacy.own.pages.empty()) return fail("{}", first.error().why);
  tell("ready: following the playlist");
  if (!legacy.loss.empty()) stage.lose(legacy.loss);
  const auto file = data.empty() ? nullptr : std::make_unique<LedgerFile>(data / kHlsLedger);
  for (bool is_under_way = first && first->is_under_way;; is_under_way = false) {
    const Lineup lineup = is_under_way ? first->lineup : await_lineup(downloader, site, legacy.judging());
    Follower follower{site, lineup, starts_for(lineup, legacy, since, is_under_way),
                      std::bind_front(&Stage::lose, &stage)};
    legacy.own = Publisher{stage, site, lineup, legacy.own.turned_to(lineup), file.get()}.run(follower);
    tell("the master playlist has changed");
  }
}

}  // namespace mixcast::ingest
