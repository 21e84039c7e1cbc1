#include "host/parallel_sender.h"

namespace mixcast {
namespace {

// The kernel takes over 3 us for a datagram, and a tracker in a join storm sends 280,000 a second.
constexpr int kThreads = 3;
constexpr std::size_t kParcelDatagrams = 2 * UdpSocket::kBatch;
constexpr std::size_t kMostParcels = 32;

}  // namespace

ParallelSender::ParallelSender(Node& node, const UdpSocket& socket) : node_(node) {
  for (int i = 0; i < kThreads; ++i) {
    threads_.emplace_back([this, twin = socket.twin()](const std::stop_token& stop) mutable {
      send_parcels(stop, std::move(twin));
    });
  }
}

std::optional<Transmit> ParallelSender::poll_transmit(Instant now, ByteSpan buffer) {
  while (has_room()) {
    Parcel parcel = pack(now, buffer);
    if (parcel.transmits.empty()) return std::nullopt;
    post(std::move(parcel));
  }
  return node_.poll_transmit(now, buffer);
}

bool ParallelSender::has_room() {
  const std::lock_guard lock{mutex_};
  return parcels_.size() < kMostParcels;
}

ParallelSender::Parcel ParallelSender::pack(Instant now, ByteSpan scratch) {
  Parcel parcel;
  while (parcel.transmits.size() < kParcelDatagrams) {
    const std::optional<Transmit> transmit = node_.poll_transmit(now, scratch);
    if (!transmit) break;
    parcel.transmits.push_back(*transmit);
    parcel.bytes.insert(parcel.bytes.end(), scratch.begin(), scratch.begin() + transmit->size);
  }
  return parcel;
}

void ParallelSender::post(Parcel parcel) {
  {
    const std::lock_guard lock{mutex_};
    parcels_.push_back(std::move(parcel));
  }
  posted_.notify_one();
}

std::optional<ParallelSender::Parcel> ParallelSender::wait_for_parcel(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  if (!posted_.wait(lock, stop, [&] { return !parcels_.empty(); })) return std::nullopt;
  Parcel parcel = std::move(parcels_.front());
  parcels_.pop_front();
  return parcel;
}

void ParallelSender::send_parcels(const std::stop_token& stop, UdpSocket socket) {
  while (const std::optional<Parcel> parcel = wait_for_parcel(stop)) {
    Reader bytes{parcel->bytes};
    for (const Transmit& transmit : parcel->transmits) {
      bytes.copy_to(socket.send_buffer().first(transmit.size));
      socket.queue(transmit.to, transmit.size);
    }
    socket.flush();
  }
}

}  // namespace mixcast
