// The viewer's driver in a browser, as net/loop is on Linux. web/peer/worker.js is the other side of it.

#include "base/trace.h"
#include "protocol/cdn/client.h"
#include "protocol/mesh/ladder/rung_pick.h"
#include "protocol/mesh/viewer.h"
#include "protocol/webrtc/switchboard.h"
#include "viewer/player/showing.h"
#include "viewer/wasm/edge_watch.h"
#include "viewer/wasm/stream_backing.h"
#include "viewer/wasm/verified_media.h"

#define FROM_WORKER(name) extern "C" __attribute__((import_module("worker"), import_name(#name)))
#define TO_WORKER(name) extern "C" __attribute__((export_name(#name)))

FROM_WORKER(now) double worker_now_ms();
FROM_WORKER(dial) void worker_dial(int connection, const char* host, std::size_t size);
FROM_WORKER(create) void worker_create(int connection, const char* stun, std::size_t size);
FROM_WORKER(connect) void worker_connect(int connection, const char* answer, std::size_t size);
FROM_WORKER(send) void worker_send(int connection, const std::uint8_t* message, std::size_t size);
FROM_WORKER(sendRtp) bool worker_send_rtp(int connection, const std::uint8_t* message, std::size_t size);
FROM_WORKER(close) void worker_close(int connection);
FROM_WORKER(buffered) std::size_t worker_buffered(int connection);
FROM_WORKER(fetch) void worker_fetch(int request, const char* path, std::size_t size);
FROM_WORKER(verified) void worker_verified(const std::uint8_t* media, std::size_t size);
FROM_WORKER(video) void worker_video(int stream, const std::uint8_t* media, std::size_t size);
FROM_WORKER(videoEnd) void worker_video_end(int stream);
FROM_WORKER(status)
void worker_status(const char* json, std::size_t size, bool plays_streamed, bool edge_is_lost, bool is_stuck,
                   bool line_is_full, double in_hand, double needs, int ceiling, const char* shard,
                   std::size_t shard_size, int links, int rtp_links);
FROM_WORKER(event) void worker_event(const char* json, std::size_t size);

// There is one thread, and it never exits.
extern "C" int __cxa_thread_atexit(void (*)(void*), void*, void*) { return 0; }

namespace mixcast {
namespace {

using browser::ConnectionId;

constexpr Duration kTendInterval = 40ms;
constexpr Duration kStatusInterval = 100ms;

Instant read_clock() { return Instant{from_ms(worker_now_ms())}; }

class WorkerConnections final : public browser::Connections {
  void dial(ConnectionId id, const Address& host) override {
    const std::string text = host.to_string();
    worker_dial(static_cast<int>(id), text.data(), text.size());
  }
  void create(ConnectionId id, std::span<const Address> stun) override {
    std::string text;
    for (const Address& server : stun) text += (text.empty() ? "" : ",") + server.to_string();
    worker_create(static_cast<int>(id), text.data(), text.size());
  }
  void connect(ConnectionId id, const std::string& answer) override {
    worker_connect(static_cast<int>(id), answer.data(), answer.size());
  }
  void send(ConnectionId id, ByteView message) override {
    worker_send(static_cast<int>(id), message.data(), message.size());
  }
  bool send_rtp(ConnectionId id, ByteView message) override {
    return worker_send_rtp(static_cast<int>(id), message.data(), message.size());
  }
  std::size_t buffered(ConnectionId id) const override { return worker_buffered(static_cast<int>(id)); }
  void close(ConnectionId id) override { worker_close(static_cast<int>(id)); }
};

class WorkerStream final : public http::Stream {
 public:
  explicit WorkerStream(int id) : id_(id) {}
  void send(std::shared_ptr<const Bytes> chunk) override { worker_video(id_, chunk->data(), chunk->size()); }
  void end() override { worker_video_end(id_); }

 private:
  int id_;
};

class WorkerTracer final : public Tracer {
  Duration time() const override { return read_clock().time_since_epoch(); }
  void write(std::string_view line) override { worker_event(line.data(), line.size()); }
};

// As in docs/contract.md, with the birth on the event's clock. Empty for an event that has no line.
std::string line_of(const ViewerEvent& event) {
  if (const auto* decoded = std::get_if<Decoded>(&event))
    return fmt::format(R"({{"event":"decoded","segment":{}}})", decoded->segment);
  if (const auto* played = std::get_if<Played>(&event))
    return fmt::format(R"({{"event":"played","segment":{},"bytes":{},"born_ms":{}}})", played->segment.id,
                       played->segment.size, played->segment.born.time_since_epoch() / 1ms);
  if (const auto* skipped = std::get_if<Skipped>(&event))
    return fmt::format(R"({{"event":"skipped","from":{},"to":{}}})", skipped->from, skipped->to);
  if (const auto* retry = std::get_if<RetryLater>(&event))
    return fmt::format(R"({{"event":"retry_later","after_ms":{}}})", retry->after / 1ms);
  return {};
}

class Peer {
 public:
  Peer(const ViewerConfig& config, const Seed& seed, bool has_net, bool logs_events)
      : viewer_(read_clock(), real_crypto(), config, seed),
        switchboard_(connections_, config.trackers, true),
        showing_(config.max_upload, false),
        logs_events_(logs_events) {
    if (has_net) net_.emplace(viewer_, Channel{real_crypto(), config.channel});
  }

  browser::Switchboard& switchboard() { return switchboard_; }
  void stop() { viewer_.handle_stop(read_clock()); }
  void limit_upload(std::optional<Rate> most) {
    viewer_.limit_upload(most);
    showing_.set_max_upload(most);
  }
  void set_reports_elsewhere(bool does) { viewer_.set_reports_elsewhere(does); }
  void wish_for(RungWish wish) { pick_.set(std::move(wish)); }
  void open_video(int id) {
    showing_.feed().add_page(read_clock(), video_ = std::make_shared<WorkerStream>(id));
  }

  void handle_open(ConnectionId id) {
    const Instant now = read_clock();
    if (const auto to = switchboard_.handle_open(now, id)) viewer_.note_channel_open(now, *to);
  }
  void handle_message(ConnectionId id, ByteSpan message) {
    const Instant now = read_clock();
    edge_.note_datagram(now, message.size());
    if (const auto from = switchboard_.handle_message(now, id, message))
      viewer_.handle_datagram(now, {.from = *from, .bytes = message, .arrived = now});
  }

  void handle_whole(Rung rung, ByteView whole) { stream_.take(read_clock(), rung, whole); }
  void set_delay(DelayRange delay) { stream_.set_delay(delay); }
  void handle_answer(int request, ByteView body) { net_->handle_answer(read_clock(), request, body); }

  // Returns how long it can wait for the next turn, or nothing once the viewer has finished.
  std::optional<Duration> turn() {
    const Instant now = read_clock();
    if (auto wish = pick_.poll(viewer_.trackers().level())) viewer_.wish_for(std::move(*wish));
    if (now >= viewer_.next_wakeup()) viewer_.handle_wakeup(now);
    net_ ? fetch(now) : viewer_.set_backing(stream_.backing(now));
    transmit(now);
    while (auto event = viewer_.poll_event()) show(now, std::move(*event));
    if (now >= next_tend_) tend(now);
    if (viewer_.finished()) return std::nullopt;
    return std::clamp(viewer_.next_wakeup(), now, next_tend_) - now;
  }

 private:
  void fetch(Instant now) {
    for (const safety::Request& request : net_->poll(now))
      worker_fetch(request.id, request.path.data(), request.path.size());
  }

  void transmit(Instant now) {
    switchboard_.set_shard(viewer_.trackers().shard());
    std::array<std::uint8_t, kMaxDatagram> buffer;
    viewer_.set_held_back(switchboard_.held_back());
    while (const auto transmit = viewer_.poll_transmit(now, buffer)) {
      const ByteView datagram = ByteView{buffer}.first(transmit->size);
      switchboard_.send(now, transmit->to, datagram, viewer_.introducers().of(transmit->to, datagram),
                        *transmit);
      viewer_.set_held_back(switchboard_.held_back());
    }
  }

  void show(Instant now, ViewerEvent event) {
    const std::string line = logs_events_ ? line_of(event) : "";
    if (!line.empty()) worker_event(line.data(), line.size());
    const bool ended = std::holds_alternative<Ended>(event);
    // The page opens its player when it hears that there is video.
    if (std::holds_alternative<Played>(event) && !std::exchange(has_played_, true))
      next_tend_ = next_status_ = now;
    showing_.note(now, std::move(event));
    if (ended) viewer_.handle_stop(now);
    if (ended) tell_status(now);
  }

  void tend(Instant now) {
    next_tend_ = now + kTendInterval;
    switchboard_.tick(now);
    const bool was_lost = edge_.is_lost(now);
    edge_.tick(now, viewer_, switchboard_);
    stream_.tick(now, edge_.is_lost(now));
    if (edge_.is_lost(now) && !was_lost) next_status_ = now;
    showing_.set_ladder(viewer_.trackers().level().ladder);
    viewer_.set_reaches_browsers(switchboard_.reaches_browsers());
    if (now >= next_stats_) {
      next_stats_ = now + 1s;
      const ViewerStats stats = viewer_.take_stats();
      showing_.update(now, stats);
      MIXCAST_TRACE("browser.stats", {"uplink_kbps", stats.uplink}, {"bytes_sent", stats.bytes_sent},
                    {"control_bytes", stats.control_bytes}, {"coded_received", stats.coded_received},
                    {"coded_redundant", stats.coded_redundant}, {"coded_repairs", stats.coded_repairs});
    }
    if (now >= next_status_) tell_status(now);
  }

  void tell_status(Instant now) {
    next_status_ = now + kStatusInterval;
    const std::string status = showing_.status_json(now);
    const std::string shard = viewer_.trackers().edge() ? viewer_.trackers().edge()->address.to_string() : "";
    const auto [links, rtp_links] = switchboard_.browser_links();
    worker_status(status.data(), status.size(), stream_.is_played(now), edge_.is_lost(now),
                  stream_.is_stuck(now), stream_.line_is_full(), to_ms(stream_.in_hand(now)),
                  static_cast<double>(stream_.needs(now)), viewer_.ceiling(), shard.data(), shard.size(),
                  links, rtp_links);
  }

  Viewer viewer_;
  RungPick pick_;
  EdgeWatch edge_;
  StreamBacking stream_{viewer_};
  std::optional<safety::Client> net_;
  WorkerConnections connections_;
  browser::Switchboard switchboard_;
  Showing showing_;
  std::shared_ptr<WorkerStream> video_;
  bool logs_events_;
  bool has_played_ = false;
  Instant next_tend_ = kLongAgo;
  Instant next_stats_ = kLongAgo;
  Instant next_status_ = kLongAgo;
};

// The worker puts each call's bytes here, and passes their number.
std::array<std::uint8_t, safety::kMaxAnswerBytes> input;
std::vector<Address> trackers;
std::optional<Peer> peer;

std::string_view input_text(std::size_t size) { return {reinterpret_cast<const char*>(input.data()), size}; }

void tell_verified(Instant now, const HeldSegment& segment) {
  const Bytes media = segment.body() ? verified_media(now, *segment.body()) : Bytes{};
  if (!media.empty()) worker_verified(media.data(), media.size());
}

// A negative limit is none.
std::optional<Rate> limit_of(int kbps) { return kbps < 0 ? std::nullopt : std::optional{Rate::kbps(kbps)}; }

TO_WORKER(input) std::uint8_t* input_address() { return input.data(); }
TO_WORKER(inputSize) std::size_t input_size() { return input.size(); }

TO_WORKER(addTracker) bool add_tracker(std::size_t size) {
  return Address::parse(input_text(size))
      .map([](const Address& tracker) { trackers.push_back(tracker); })
      .has_value();
}

// The input is the channel id, a seed, the link key's secret and any ticket.
TO_WORKER(start)
void start(std::size_t size, int max_upload_kbps, bool has_net, bool logs_events, double waited_ms,
           bool reports_elsewhere, bool tells_verified) {
  ViewerConfig config{.trackers = trackers};
  config.most_delay = Showing::kMostDelay;
  config.startup = from_ms(waited_ms);
  config.reports_elsewhere = reports_elsewhere;
  if (tells_verified) config.on_verified = tell_verified;
  config.transport = &kDataChannels;
  config.max_upload = limit_of(max_upload_kbps);
  Seed seed{};
  Reader in{ByteView{input}.first(size)};
  in.copy_to(config.channel);
  in.copy_to(seed);
  in.copy_to(config.link_secret.emplace());
  for (const std::uint8_t letter : in.bytes(in.remaining())) config.ticket += static_cast<char>(letter);
  MIXCAST_CHECK(in.ok());
  static WorkerTracer tracer;
  static const TraceScope scope{logs_events ? &tracer : nullptr};
  peer.emplace(config, seed, has_net, logs_events);
}

TO_WORKER(handleMessage) void handle_message(std::size_t size, int id) {
  peer->handle_message(ConnectionId{id}, ByteSpan{input}.first(size));
}
// The input is empty if the request has failed.
TO_WORKER(handleAnswer) void handle_answer(std::size_t size, int request) {
  peer->handle_answer(request, ByteView{input}.first(size));
}
// The input is a signed segment or piece from the page's HTTP stream.
TO_WORKER(handleWhole) void handle_whole(std::size_t size, Rung rung) {
  peer->handle_whole(rung, ByteView{input}.first(size));
}
TO_WORKER(setDelay) void set_delay(double least_ms, double most_ms) {
  peer->set_delay({from_ms(least_ms), from_ms(most_ms)});
}
TO_WORKER(handleOffer) void handle_offer(std::size_t size, int id) {
  peer->switchboard().handle_offer(read_clock(), ConnectionId{id}, input_text(size));
}
TO_WORKER(handleOpen) void handle_open(int id) { peer->handle_open(ConnectionId{id}); }
TO_WORKER(handleClose) void handle_close(int id) { peer->switchboard().handle_close(ConnectionId{id}); }
// It ends the stream that was opened before.
TO_WORKER(openVideo) void open_video(int id) { peer->open_video(id); }
TO_WORKER(limitUpload) void limit_upload(int kbps) { peer->limit_upload(limit_of(kbps)); }
// The input is the rung's name, or empty.
TO_WORKER(wishFor) void wish_for(std::size_t size, int max_height, bool hidden) {
  peer->wish_for({.name = std::string{input_text(size)}, .max_height = max_height, .hidden = hidden});
}
TO_WORKER(setReportsElsewhere) void set_reports_elsewhere(bool does) { peer->set_reports_elsewhere(does); }
TO_WORKER(allowRtp) void allow_rtp(bool allowed) { peer->switchboard().allow_rtp(allowed); }
TO_WORKER(stop) void stop() { peer->stop(); }
// Milliseconds until the next turn, or -1 for none.
TO_WORKER(turn) double turn() { return to_ms(peer->turn().value_or(-1ms)); }

}  // namespace
}  // namespace mixcast
