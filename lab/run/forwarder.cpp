#include "lab/run/forwarder.h"

#include "lab/run/addresses.h"

namespace mixcast::lab {
namespace {

// Polling at a fixed pace costs far less than a wakeup for each packet, and adds about this much to a hop.
constexpr Duration kPollPause = 120us;
constexpr int kReadsPerPoll = 256;

// Datagrams are encrypted, so only its size tells a coded packet. A thin stream has smaller blocks.
int least_coded_bytes(Rate bitrate) {
  return std::clamp(static_cast<int>(bitrate.to_kbps() / 2), 250, 400) + 28;
}

constexpr auto kKey = [](const auto& entry) { return entry.first; };

}  // namespace

void Forwarder::Schedule::add(Parcel parcel) {
  const Key key{parcel.due, added_++};
  heap_.emplace_back(key, std::move(parcel));
  std::ranges::push_heap(heap_, std::greater{}, kKey);
}

std::optional<Forwarder::Parcel> Forwarder::Schedule::take_due(Duration now) {
  if (heap_.empty() || heap_.front().second.due > now) return std::nullopt;
  std::ranges::pop_heap(heap_, std::greater{}, kKey);
  Parcel parcel = std::move(heap_.back().second);
  heap_.pop_back();
  return parcel;
}

Forwarder::Forwarder(const Scenario& scenario, const std::vector<Host>& hosts, std::vector<Fd> devices,
                     RunClock clock)
    : clock_(clock),
      network_(scenario, hosts),
      first_viewer_(first_viewer(scenario)),
      least_coded_bytes_(least_coded_bytes(scenario.stream.bitrate)),
      neighbors_(hosts.size()) {
  for (Fd& device : devices) workers_.emplace_back(std::make_unique<Worker>())->device = std::move(device);
  for (const auto& worker : workers_) {
    worker->thread = std::jthread([this, &own = *worker](const std::stop_token& stop) { work(stop, own); });
  }
}

void Forwarder::apply(const Step& step) {
  const std::lock_guard lock(worker_of(step.host).lines_mutex);
  network_.apply(step);
}

Forwarder::Outcome Forwarder::stop() {
  halt();
  Outcome sum;
  for (const auto& worker : workers_) {
    sum.traffic.merge(worker->outcome.traffic);
    sum.unread.merge(worker->outcome.unread);
    sum.late.merge(worker->outcome.late);
  }
  return sum;
}

std::int64_t Forwarder::recently_sent(Duration now, HostId host) const {
  const std::lock_guard lock(worker_of(host).lines_mutex);
  return network_.recently_sent(now, host);
}

std::int64_t Forwarder::recently_from_origin(Duration now, HostId host) const {
  const std::lock_guard lock(worker_of(host).lines_mutex);
  return network_.recently_from_origin(now, host);
}

void Forwarder::work(const std::stop_token& stop, Worker& worker) {
  make_thread_urgent();
  worker.seen_empty = clock_.now();
  while (!stop.stop_requested()) {
    const Duration began = clock_.now();
    read_packets(worker);
    land_flights(worker);
    deliver(worker);
    clock_.sleep_until(began + kPollPause);
  }
}

void Forwarder::read_packets(Worker& worker) {
  for (int i = 0; i < kReadsPerPoll; ++i) {
    auto packet = std::make_unique_for_overwrite<IpPacket>();
    const bool empty = read(worker.device.get(), packet.get(), sizeof *packet) <= 0;
    const Duration now = clock_.now();
    if (empty) {
      worker.seen_empty = now;
      return;
    }
    worker.outcome.unread.add(now - worker.seen_empty);
    if (packet->is_whole_udp()) send(worker, now, std::move(packet));
  }
}

void Forwarder::send(Worker& worker, Duration now, std::unique_ptr<IpPacket> packet) {
  const auto known = [&](std::int64_t host) { return host >= 0 && host < network_.host_count() ? host : -1; };
  const HostId from = known(host_of_private(ntohl(packet->ip.saddr)));
  const HostId to = known(host_of_public(ntohl(packet->ip.daddr)));
  if (from < 0) return;
  std::unique_lock lines(worker.lines_mutex);
  const Sent sent = network_.send(now, from, {to, ntohs(packet->udp.dest)}, packet->size());
  lines.unlock();

  Traffic& traffic = worker.outcome.traffic;
  if (from < first_viewer_) {
    traffic.server_sent(now, packet->size());
  } else {
    traffic.viewer_sent(now, packet->size());
    if (sent.waited) traffic.uplink_queue.add(*sent.waited);
  }
  count_coded(worker, now, from, to, packet->size());
  if (!sent.flight) return;

  packet->readdress(public_ip(from), sent.flight->from.port, private_ip(to), kListenPort);
  Worker& receiver = worker_of(to);
  const std::lock_guard inbox(receiver.inbox_mutex);
  receiver.inbox.push_back({sent.flight->arrives, *sent.flight, std::move(packet)});
}

void Forwarder::land_flights(Worker& worker) {
  std::unique_lock inbox(worker.inbox_mutex);
  std::vector<Parcel> handed_over = std::exchange(worker.inbox, {});
  inbox.unlock();
  for (Parcel& parcel : handed_over) worker.in_flight.add(std::move(parcel));

  const Duration now = clock_.now();
  const std::lock_guard lines(worker.lines_mutex);
  while (auto parcel = worker.in_flight.take_due(now)) {
    const auto delivered = network_.receive(parcel->flight);
    if (!delivered) continue;
    parcel->due = *delivered;
    worker.in_downlink.add(std::move(*parcel));
  }
}

void Forwarder::deliver(Worker& worker) {
  const Duration now = clock_.now();
  while (const auto parcel = worker.in_downlink.take_due(now)) {
    const Flight& flight = parcel->flight;
    if (write(worker.device.get(), parcel->packet.get(), flight.ip_bytes) < 0) continue;
    worker.outcome.late.add(clock_.now() - parcel->due);
    count_coded(worker, now, flight.to.host, flight.from.host, flight.ip_bytes);
  }
}

void Forwarder::count_coded(Worker& worker, Duration now, HostId host, HostId other, int ip_bytes) {
  const bool with_tracker = other != kOriginHost && other < first_viewer_;
  if (host < first_viewer_ || with_tracker || ip_bytes < least_coded_bytes_) return;
  worker.outcome.traffic.coded(neighbors_[host], now, other);
}

// All of them, before any goes: each writes to the others' inboxes.
void Forwarder::halt() {
  for (const auto& worker : workers_) worker->thread = {};
}

Forwarder::Worker& Forwarder::worker_of(HostId host) const {
  return *workers_[block_of(host) % workers_.size()];
}

}  // namespace mixcast::lab
