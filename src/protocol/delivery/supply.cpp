#include "protocol/delivery/supply.h"

#include "protocol/delivery/query.h"

namespace mixcast::delivery {
namespace {

using Reason = Refusal::Reason;
using State = MeshStatus::State;

constexpr Duration kMeshAfter = 1200ms;  // At the latest, if no picture has come from an edge.
// Without video. That is longer than a keyframe interval, and a server counts a stream from 12 s on.
constexpr Duration kWaiting = 10s;
constexpr Duration kNoMesh = 4000ms;    // After which a mesh that has reached nobody is taken to be blocked.
constexpr Duration kLineDown = 1000ms;  // A longer silence of all hosts is the page's own outage.
// For which the doubt of an edge's clock may pass by itself, before a new request measures it again. It
// doubles.
constexpr Duration kRemeasure = 500ms;
constexpr Duration kRefill = 1000ms;  // For a new stream to replace what the last has left in another rung.
constexpr Duration kChangeRetry = 4000ms;  // A server that has no bandwidth for a climb is not pestered.

// The rest is for events with edges, and journal/page-buffer.md has its reasons.
// A hiccup, an edge's death or a step down each need most of this (journal/deeper-buffer.md).
constexpr Duration kDelay = 2500ms;
constexpr Duration kMostViewersDelay = 2700ms;
// A viewer that joins plays soon, so that the stream can end.
constexpr Duration kJoiningViewersDelay = 700ms;
constexpr Duration kViewersLead = 60ms;  // For a segment to pass from its thread to the page's.
constexpr Duration kNearlyFull = 300ms;
// An older first keyframe gives a buffer at once. After a fault it must be from before the fault's end, which
// the page learns of late.
constexpr Duration kStartAge = 2450ms;
constexpr Duration kResumeAge = 3300ms;

}  // namespace

Supply::Supply(Instant now, Driver& driver, bool has_edges)
    : driver_(driver),
      handover_(now, driver.luck()),
      edges_(driver, *this),
      choice_(has_edges),
      splicer_(driver),
      budget_(now),
      began_(now),
      mesh_connected_(now),
      doubt_patience_(kRemeasure),
      has_edges_(has_edges) {
  if (has_edges_) splicer_.set_least_delay(least_delay());
}

Supply::Verdict Supply::steer(Instant now, const MeshStatus& mesh) {
  note_lateness(now);
  mesh_ = status_watch_.review(now, mesh);
  splicer_.set_mesh_is_sound(handover_.carries() || (mesh_.is_sound(now) && mesh_has_lead()));
  splicer_.tick(now);
  if (has_edges_) review_line(now);
  has_played_ = has_played_ || splicer_.playing(now);
  review_mesh(now);
  if (has_edges_) splicer_.set_least_delay(least_delay());
  if (handover_.carries() || mesh_.state == State::kRefused)
    edges_.close(now);
  else
    edges_.open(now, mesh_.is_cut_off(now) ? 2 : 1);  // The first edge's death may be what has cut it off.
  if (Stream* stream = edges_.current()) steer_rung(now, *stream);
  review_clock(now);
  review_stranding(now);
  // Or the audience has this page twice, or not at all.
  if (is_waiting(now) && is_tracked(now) != said_tracked_) edges_.reconnect(now);
  return verdict(now);
}

void Supply::handle_wakeup(Instant now) {
  note_lateness(now);
  if (now >= splicer_.next_due()) splicer_.advance(now);
  if (now >= edges_.next_tend()) edges_.tend(now);
}

void Supply::handle_leap(Duration by) {
  edges_.note_leap();
  splicer_.note_leap(by);
}

void Supply::handle_clock(Instant now, RequestId request, EventTime time) {
  Stream* stream = edges_.receiver(now, request);
  if (stream == nullptr) return;
  note_lateness(now);
  stream->downlink.note_clock(now, stream->clock.note(now, time, stream->opened));
  edges_.note_heard(now, *stream);
}

void Supply::handle_route(Instant now, RequestId request, Duration fixed_delay, bool names_shards) {
  if (edges_.receiver(now, request) == nullptr) return;
  splicer_.set_fixed_delay(fixed_delay);
  has_edges_ = has_edges_ || names_shards;
}

void Supply::handle_ladder(Instant now, RequestId request, Offers offers, Rung base) {
  Stream* stream = edges_.receiver(now, request);
  if (stream == nullptr) return;
  stream->has_ladder = true;
  choice_.set_ladder(std::move(offers), base);
}

void Supply::handle_segment(Instant now, RequestId request, Clip clip, EventTime born, bool is_end) {
  Stream* stream = edges_.receiver(now, request);
  if (stream == nullptr || !stream->clock.doubt()) return;
  clip.born = stream->clock.place(now, born);
  clip.doubt = stream->clock.doubt().value_or(kOverdue);
  if (now - clip.born + clip.doubt > kOverdue) return;
  edges_.note_video(now, *stream, clip.rung);
  stream->keyframes.note(now, clip);
  streamed_ = now;
  if (is_end) return splicer_.note_end(clip.born);
  splicer_.from_edge(now, std::move(clip), born);
}

void Supply::handle_leave(Instant now, RequestId request, Refusal refusal) {
  Stream* stream = edges_.receiver(now, request);
  if (stream == nullptr) return;
  stream->leaving = refusal;
  if (refusal.reason == Reason::kTicket) edges_.end(now, *stream, refusal);
}

void Supply::handle_bytes(Instant now, RequestId request, std::size_t size) {
  Stream* stream = edges_.receiver(now, request);
  if (stream == nullptr) return;
  note_lateness(now);
  if (stream->is_heard()) edges_.note_heard(now, *stream);
  stream->downlink.note_bytes(now, static_cast<std::int64_t>(size));
}

void Supply::handle_closed(Instant now, RequestId request, Refusal refusal) {
  Stream* stream = edges_.find(request);
  if (stream == nullptr) return;
  // The event may no longer have that rung.
  if (refusal.reason == Reason::kAbsent && stream->names_rung()) {
    choice_.set_ladder({}, kTopRung);
    refusal.reason = Reason::kOther;
  }
  edges_.end(now, *stream, refusal);
}

void Supply::handle_change_refused(Instant now, RequestId request) {
  if (Stream* stream = edges_.find(request)) stream->asks_again = now + kChangeRetry;
}

void Supply::handle_viewer_loading(Instant now) {
  has_viewer_ = true;
  const Offer* offer = offer_of(choice_.offers(), choice_.wanted());
  if (has_edges_) entry_height_ = offer != nullptr ? offer->height : 0;
  budget_.note_loading(now);
}

void Supply::handle_viewer_started(Instant now, Rate download) {
  budget_.note_loaded(now);
  if (const Offer* offer = choice_.beside_stream(download); offer != nullptr && entry_height_ > 0)
    entry_height_ = std::max(entry_height_, offer->height);
}

void Supply::handle_played(Instant now, Clip clip, std::optional<SegmentId> follows) {
  if (!follows && handover_.has_carried() && !mesh_.line_is_full) handover_.note_resumed(now);
  splicer_.from_mesh(now, std::move(clip), follows);
}

std::optional<Supply::DelayBounds> Supply::viewers_delay() const {
  if (!has_edges_) return std::nullopt;
  if (!handover_.has_carried()) return DelayBounds{0ms, kJoiningViewersDelay};
  // It holds the buffer, since only there can it repair a hole or step down. Beside a stream, it must be the
  // first with each segment, or it could not take over.
  // What the page has beyond the usual delay stays with the page, where it hides a held-up worker too.
  const Duration most_held = std::min(least_delay(), kDelay);
  const Duration least = std::max<Duration>(std::min(splicer_.delay() - kViewersLead, most_held), 0ms);
  const bool is_free = handover_.carries() && splicer_.fixed_delay() == 0ms;
  return DelayBounds{
      least, is_free ? std::max(kMostViewersDelay, least) : std::max<Duration>(least, kJoiningViewersDelay)};
}

bool Supply::has_no_head_start(Instant now) const { return edges_.refused() || now - began_ > kMeshAfter; }

bool Supply::needs_downlink(Instant now) const {
  const bool is_early = !has_viewer_ && has_edges_ && is_served() && budget_.is_early(now);
  return shuns_mesh(now) || (is_early && splicer_.buffer(now) < LineBudget::kBufferForLoading);
}

bool Supply::shuns_mesh(Instant now) const { return !has_viewer_ && budget_.rests(now) && !edges_.refused(); }

bool Supply::has_slack(Instant now) const {
  return splicer_.buffer(now) >= LineBudget::kBufferForLoading && is_served() && !bandwidth(now);
}

bool Supply::hears_edge(Instant now) const {
  const Stream* stream = edges_.current();
  return stream != nullptr && now - stream->heard < kLineDown;
}

bool Supply::is_outage() const {
  return edges_.refused() && !edges_.any_says(Reason::kFull) &&
         (edges_.any_says(Reason::kLost) || edges_.any_says(Reason::kWaiting) ||
          edges_.any_says(Reason::kTicket) || edges_.any_says(Reason::kOther));
}

std::optional<Rate> Supply::bandwidth(Instant now) const {
  const Stream* stream = edges_.current();
  return stream != nullptr ? stream->downlink.bandwidth(now) : std::nullopt;
}

// web/stream/supply.js makes the first request before these rules are there, and so knows its options too.
void Supply::ask(Instant now, Stream& stream) {
  stream.rung_options = choice_.options();
  std::string options = choice_.options();
  add_position(now, options);
  if (splicer_.wanted(now)) splicer_.note_request(now);
  if (has_edges_) add_option(options, "age_ms", (has_played_ ? kResumeAge : kStartAge) / 1ms);
  if (has_edges_ && has_played_) add_option(options, "resumes", 1);
  stream.is_confined = reaches_nobody(now);
  if (stream.is_confined) add_option(options, "confined", 1);
  said_tracked_ = is_tracked(now);
  if (said_tracked_) add_option(options, "tracked", 1);
  driver_.open(now, stream.request, stream.edge, options);
}

// Where a new stream is to begin.
void Supply::add_position(Instant now, std::string& options) const {
  const auto next = splicer_.needed(now, has_viewer_ ? mesh_.needs : 0);
  if (!next) return;
  const Offer* was = offer_of(choice_.offers(), next->rung);
  if (was == nullptr) was = offer_of(viewers_ladder_, next->rung);
  const bool stays = was != nullptr && next->id != cut_at_ && may_finish(next->rung);
  add_option(options, stays || next->rung == kWholeStream ? "from" : "switch", next->id);
  if (stays) add_option(options, "was", was->name);
}

void Supply::note_lateness(Instant now) {
  Stream* stream = edges_.current();
  if (stream != nullptr && now > edges_.next_tend()) stream->downlink.note_held_up(now, edges_.next_tend());
}

void Supply::review_line(Instant now) {
  const Instant sole_since = std::max(budget_.loads_until(), handover_.carried_at());
  const bool awaits_mesh = !mesh_.is_cut_off(now) && now - sole_since < LineBudget::kHandover;
  if (!has_played_ || now < budget_.loads_until() || awaits_mesh) choice_.hold(now);
  // After the handover, the viewer can tell its own full line from an edge's.
  const bool is_shared = has_viewer_ && (!handover_.has_carried() || mesh_.line_is_full);
  const bool is_overfilled = is_shared && bandwidth(now);
  const bool is_short = is_overfilled && has_played_ && LineBudget::is_short(in_hand(now));
  if (!budget_.review(now, streamed_, is_overfilled, is_short)) return;
  const bool had_stock = handover_.has_carried() && mesh_.needs != 0;
  has_viewer_ = false;
  handover_.note_viewer_left();
  splicer_.note_mesh_break();
  if (had_stock) edges_.reconnect(now);  // The stream has left out what the viewer held.
}

void Supply::review_mesh(Instant now) {
  if (mesh_.heard != kLongAgo) {
    if (mesh_heard_ != kLongAgo && mesh_.heard - mesh_heard_ > kLineDown) edges_.note_line_back(now);
    mesh_heard_ = mesh_.heard;
  }
  if (mesh_.connected || needs_downlink(now)) mesh_connected_ = now;
  // A viewer that has failed on a full line proves nothing while that is still full, and it has holes ahead.
  const bool is_strained =
      handover_.has_carried() && mesh_.line_is_full && bandwidth(now) && mesh_.in_hand < splicer_.delay() / 2;
  const bool suffices =
      handover_.carries() || (!is_strained && mesh_has_lead() && splicer_.mesh_suffices(now));
  handover_.review(now, mesh_, {is_served(), splicer_.was_frozen(), suffices});
  if (handover_.carries()) {
    budget_.note_carried();
    // A climb takes two rungs, and is the likeliest time for a hole.
    if (splicer_.mesh_age() >= std::min(least_delay(), kDelay) - kNearlyFull) entry_height_ = 0;
    splicer_.leave_to_mesh();
    // Behind edges, a stream has only to last until the viewer is back. The lowest rung comes soonest, and
    // leaves the most of both lines. Elsewhere, the viewer may have chosen its rung for the downlink.
    has_edges_ ? choice_.cap_at_lowest(now) : choice_.cap_at(now, splicer_.rung());
  }
  if (ceiling() > choice_.wanted()) choice_.cap_at(now, ceiling());
}

// A request that was slow on its way out leaves a doubt that nothing on its stream can lessen. Through a full
// line the next would be as slow.
void Supply::review_clock(Instant now) {
  const Stream* stream = edges_.current();
  const bool is_cramped = stream != nullptr && !bandwidth(now) &&
                          splicer_.is_cramped_by(now, stream->clock.doubt().value_or(0ms));
  if (stream != nullptr && !is_cramped) doubt_patience_ = kRemeasure;
  cramped_since_ = is_cramped ? std::min(cramped_since_, now) : kNever;
  if (now - doubt_patience_ < cramped_since_) return;
  doubt_patience_ *= 2;
  edges_.reconnect(now);
}

// The page has followed its viewer into another rung than the stream's, and now the viewer fails. The stream
// has nothing that could go on from there before its next keyframe.
void Supply::review_stranding(Instant now) {
  if (!is_served() || mesh_.is_sound(now) || mesh_.line_is_full || now - refilled_ < kRefill) return;
  const auto next = splicer_.needed(now, has_viewer_ ? mesh_.needs : 0);
  if (!next || !may_finish(next->rung) || !splicer_.has_other_rung_at(*next)) return;
  refilled_ = now;
  edges_.reconnect(now);
}

void Supply::steer_rung(Instant now, Stream& stream) {
  if (stream.rung == kWholeStream) {
    // A stream in a rung that has stopped has no keyframe to begin with.
    if (stream.names_rung() && choice_.wanted() != kWholeStream) change_rung(now, stream);
    return;
  }
  const auto bandwidth = now >= budget_.loads_until() ? stream.downlink.bandwidth(now) : std::nullopt;
  if (bandwidth && choice_.note_bandwidth(now, stream.rung, *bandwidth,
                                          splicer_.until_cut(now) - 2 * stream.downlink.queued(now)))
    overfills_ = true;
  choice_.advance(now, stream.rung, stream.keyframes.bandwidth());
  const Rung wanted = choice_.wanted();
  overfills_ = (overfills_ || ceiling() > stream.rung) && wanted > stream.rung;
  if (wanted == kWholeStream || wanted == stream.rung) return;
  // What is on its way is of no use then, so the page does not wait for the edge's next switch point.
  const bool hurries = overfills_ || choice_.is_audio(stream.rung);
  if (hurries) cut_at_ = splicer_.cut();
  if (!hurries || !cut_at_) return change_rung(now, stream);
  overfills_ = false;
  edges_.reconnect(now);
}

void Supply::change_rung(Instant now, Stream& stream) {
  std::string options = choice_.options();
  if (!stream.has_ladder || (options == stream.rung_options && now < stream.asks_again)) return;
  driver_.change(now, stream.request, options);
  stream.rung_options = std::move(options);
  stream.asks_again = kNever;
}

Supply::Verdict Supply::verdict(Instant now) const {
  if (splicer_.ended()) return Verdict::kEnded;
  if (mesh_.state == State::kRefused || (mesh_.state == State::kEnded && !splicer_.holds_more()))
    return Verdict::kAsViewer;
  if (splicer_.playing(now) && !splicer_.following()) return Verdict::kLive;
  const bool is_admitted = mesh_.connected && (mesh_.has_neighbors || has_played_);
  if (!is_admitted && !is_served() && edges_.any_says(Reason::kTicket)) return Verdict::kBadTicket;
  if (mesh_.connected || mesh_.state == State::kBadLink) return Verdict::kAsViewer;
  if (is_served() || (edges_.refused() && edges_.any_says(Reason::kWaiting))) return Verdict::kNoVideoYet;
  return edges_.refused() && edges_.any_says(Reason::kFull) ? Verdict::kFull : Verdict::kUnconnected;
}

// Only its own rung can finish a keyframe interval. That is given up for the downlink, and not for a wish.
bool Supply::may_finish(Rung rung) const {
  return rung >= ceiling() || (ceiling() <= choice_.wished() && !mesh_.line_is_full);
}

// Whether a stream could still fill the viewer's first hole. A joiner's page has little delay yet.
bool Supply::mesh_has_lead() const {
  const Duration lead = mesh_.in_hand + std::max<Duration>(splicer_.delay() - splicer_.mesh_age(), 0ms);
  return !has_edges_ || splicer_.fixed_delay() > 0ms || lead >= kOpening;
}

Duration Supply::in_hand(Instant now) const {
  return std::max(splicer_.buffer(now), handover_.has_carried() ? mesh_.in_hand : 0ms);
}

Duration Supply::least_delay() const {
  return splicer_.fixed_delay() > 0ms ? splicer_.fixed_delay() : kDelay;
}

bool Supply::reaches_nobody(Instant now) const { return now - mesh_connected_ > kNoMesh; }

bool Supply::is_waiting(Instant now) const {
  return now - std::max({streamed_, handover_.live_at(), began_}) > kWaiting;
}

// Whether a tracker counts the viewer. One that waits for video may have no neighbor, and hears its tracker
// seldom.
bool Supply::is_tracked(Instant now) const {
  return has_viewer_ && (is_waiting(now) ? mesh_.connected : mesh_.has_neighbors && !mesh_.is_cut_off(now));
}

}  // namespace mixcast::delivery
