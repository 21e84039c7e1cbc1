#include "lab/strategy/hosts.h"

#include "lab/strategy/recut.h"
#include "lab/strategy/rival.h"
#include "origin/archive/archive_thread.h"
#include "origin/ingest.h"
#include "platform/net/loop.h"
#include "viewer/playout.h"

namespace mixcast::lab {
namespace {

void handle(ViewerEvent& event, EventLog& events, Playout& playout, Loop& loop) {
  if (const auto* decoded = std::get_if<Decoded>(&event)) events.add(*decoded);
  if (const auto* retry = std::get_if<RetryLater>(&event)) events.add(*retry);
  if (const auto* skipped = std::get_if<Skipped>(&event)) playout.add(*skipped);
  if (std::holds_alternative<Ended>(event)) loop.stop();
  if (auto* played = std::get_if<Played>(&event)) playout.add(host_now(), std::move(*played));
}

// `open` is the segment that the strategy is still filling.
void store_cuts(const Strategy& strategy, Cut& open, Ingest& ingest, RivalOrigin& origin,
                ArchiveThread& archive) {
  if (!origin.ready()) return;
  while (ingest.has_cut()) {
    for (Cut& cut : recut(strategy, open, *ingest.poll_cut())) archive.store(origin.number(std::move(cut)));
  }
  if (!ingest.ended()) return;
  if (open.size > 0) archive.store(origin.number(std::exchange(open, {})));
  if (archive.pending_bytes() == 0) origin.end_event(host_now());
}

}  // namespace

Result<> run_rival_viewer(const Strategy& strategy, const ViewerOptions& options,
                          const ViewerConfig& config) {
  auto socket = UdpSocket::bind(options.listen);
  auto events = EventLog::open(options.events);
  auto output = Outlet::open(options.output);
  if (!socket || !events || !output)
    return fail("{}", !socket ? socket.error() : !events ? events.error() : output.error());

  RivalViewer viewer{host_now(), real_crypto(), config, fresh_seed(), strategy};
  Loop loop{*socket, viewer};
  Playout playout{std::move(*output), *events};
  for (SecondTicker ticker; !viewer.finished(); events->flush()) {
    std::array others{events->interest(), playout.interest()};
    loop.turn(playout.next_wakeup(host_now()), others);
    while (auto event = viewer.poll_event()) handle(*event, *events, playout, loop);
    if (!playout.advance()) loop.stop();
    if (ticker.take(host_now())) events->add(viewer.take_stats());
  }
  events->drain();
  playout.drain();
  return {};
}

Result<> run_rival_origin(const Strategy& strategy, const OriginOptions& options, OriginConfig config) {
  Disk disk;
  auto opened = Archive::open(options.data, disk, options.retention);
  auto socket = UdpSocket::bind(options.listen);
  auto events = EventLog::open(options.events);
  if (!socket || !events || !opened)
    return fail("{}", !socket ? socket.error() : !events ? events.error() : opened.error());

  config.event.last_stored = opened->high_water().time;
  config.event.wall_clock = wall_clock();
  RivalOrigin origin{host_now(), real_crypto(), config, fresh_seed(), strategy};
  Loop loop{*socket, origin};
  Ingest ingest{host_now(), options.input};
  ArchiveThread archive{std::move(*opened), KeyMark{options.key_file, config.event.key.channel}};
  for (Cut open; !origin.finished(); loop.transmit()) {
    std::array others{ingest.interest(), archive.interest(), events->interest()};
    loop.turn(ingest.next_wakeup(), others);
    if (auto advanced = ingest.advance(host_now(), others[0].revents != 0); !advanced) return advanced;
    store_cuts(strategy, open, ingest, origin, archive);
    if (others[1].revents == 0) continue;
    const auto stored = archive.take_stored();
    if (!stored) return fail("{}", stored.error());
    for (const auto& [segment, sha256] : *stored) {
      events->published(segment, sha256);
      origin.publish(host_now(), segment);
    }
    events->flush();
  }
  events->drain();
  return {};
}

}  // namespace mixcast::lab
