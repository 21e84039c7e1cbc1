#include "origin/ingest/hls/input.h"

#include <unistd.h>

#include "origin/ingest/hls/follower.h"
#include "origin/ingest/hls/interleaver.h"
#include "origin/ingest/hls/wrapper.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

using namespace hls;

constexpr Duration kRetryPeriod = 500ms;
constexpr Duration kLongestSleep = 50ms;

// A refusal of a media playlist shows here too, so that it comes at the start.
tl::expected<Lineup, Trouble> probe(http::Downloader& downloader, const Site& site) {
  return fetch_lineup(downloader, site).and_then([&](Lineup lineup) {
    std::string ignored;
    return fetch_playlist(downloader, lineup.tracks.front().uri, site.wishes, ignored)
        .and_then([&](const Playlist& playlist) -> tl::expected<Lineup, Trouble> {
          if (!playlist.is_on_demand) return lineup;
          return tl::unexpected{
              Trouble{fmt::format("refused {}: it is video on demand (EXT-X-PLAYLIST-TYPE:VOD), and not live",
                                  http::public_part(site.url)),
                      true}};
        });
  });
}

Lineup await_lineup(http::Downloader& downloader, const Site& site) {
  for (std::string told;; std::this_thread::sleep_for(kRetryPeriod)) {
    const auto lineup = probe(downloader, site);
    if (lineup) return *lineup;
    if (std::exchange(told, lineup.error().why) != lineup.error().why)
      tell("waiting for the packager: " + told);
  }
}

std::optional<Download> await_download(Follower& follower, const Muxer& muxer, bool is_publishing) {
  const Instant until = std::min(is_publishing ? muxer.next_wakeup() : kNever, host_now() + kLongestSleep);
  if (!muxer.is_full()) return follower.await(until);
  std::this_thread::sleep_for(until - host_now());
  return std::nullopt;
}

// A segment is logged at once, and goes out at its own pace, unless the event ends or the origin stops.
// Returns whether some has yet to go out.
bool write_settled(Muxer& muxer, Stage::Turn& turn, Stage& stage, Instant& last_due) {
  const bool is_last_call = end_is_announced(STDOUT_FILENO) || hurry_is_announced(STDOUT_FILENO);
  for (const auto& [due, packets] : is_last_call ? muxer.flush(host_now()) : muxer.poll(host_now()))
    turn.write(packets, last_due = std::max(last_due, due));
  if (is_last_call && std::exchange(last_due, kLongAgo) != kLongAgo) stage.hurry();
  const bool holds_some = !muxer.is_empty() || host_now() < last_due;
  // A transcoder has that sign for itself.
  if (stage.plan().renditions.empty()) announce_delay(STDOUT_FILENO, holds_some);
  return holds_some;
}

// Until the master playlist has other tracks, and all that had come is out.
void publish(Follower& follower, Muxer& muxer, const std::string& who, Stage& stage) {
  std::unique_ptr<Stage::Turn> turn;
  Instant given_up_at = kLongAgo;
  Instant last_due = kLongAgo;
  for (bool holds_some = false; holds_some || !follower.is_outdated();) {
    auto download = await_download(follower, muxer, turn != nullptr);
    if (download) {
      given_up_at = host_now() + 3 * download->target + kYieldAfterSilence;
      download->is_spare = standby_is_announced(STDOUT_FILENO);
      const std::string name = download->name;
      if (auto added = muxer.add(host_now(), std::move(*download)); !added)
        stage.lose(fmt::format("the segment {}: {}", name, added.error()));
      if (!turn) turn = stage.claim(who, [] {});
    }
    holds_some = turn && write_settled(muxer, *turn, stage, last_due);
    if (!turn || holds_some) continue;
    if (follower.has_ended() || host_now() > given_up_at) turn.reset();
  }
}

}  // namespace

Result<> follow_hls(const std::string& url, bool is_carried, Stage& stage) {
  const InputPlan& plan = stage.plan();
  const Site site{url, {is_carried, !plan.renditions.empty(), plan.programs, plan.rung_names}};
  http::Downloader downloader{site.session, {}};
  const auto first = probe(downloader, site);
  if (!first && first.error().is_refusal) return fail("{}", first.error().why);
  tell("ready: following the playlist");
  for (bool is_under_way = first.has_value();; is_under_way = false) {
    const Lineup lineup = is_under_way ? *first : await_lineup(downloader, site);
    // How long ago the newest segment came is not known, and an input would keep that as delay for good.
    Follower follower{site, lineup, is_carried || !is_under_way, std::bind_front(&Stage::lose, &stage)};
    std::unique_ptr<Muxer> muxer;
    if (is_carried)
      muxer = std::make_unique<Wrapper>(host_now(), wall_clock(), lineup);
    else
      muxer = std::make_unique<Interleaver>(lineup);
    publish(follower, *muxer, http::public_part(url), stage);
    tell("the master playlist has changed");
  }
}

}  // namespace mixcast::ingest
