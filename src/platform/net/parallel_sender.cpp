#include "platform/net/parallel_sender.h"

namespace mixcast {
namespace {

constexpr std::size_t kParcelDatagrams = 2 * UdpSocket::kBatch;
constexpr std::size_t kMostParcels = 32;

}  // namespace

ParallelSender::ParallelSender(const UdpSocket& socket, int threads) : socket_(socket.twin()) {
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, twin = socket.twin()](const std::stop_token& stop) mutable {
      send_parcels(stop, std::move(twin));
    });
  }
}

void ParallelSender::queue(const Transmit& transmit, ByteView buffer, const std::optional<Address>& source) {
  open_.transmits.emplace_back(transmit, source);
  open_.bytes.insert(open_.bytes.end(), buffer.data(), buffer.data() + transmit.size);
  if (open_.transmits.size() == kParcelDatagrams) flush();
}

void ParallelSender::flush() {
  if (open_.transmits.empty()) return;
  Parcel parcel = std::exchange(open_, {});
  std::unique_lock lock{mutex_};
  const auto has_room = [&] { return parcels_.size() < kMostParcels; };
  if (!has_room() && threads_.size() > 1) {
    lock.unlock();
    return send(parcel, socket_);
  }
  taken_.wait(lock, has_room);
  parcels_.push_back(std::move(parcel));
  lock.unlock();
  posted_.notify_one();
}

std::optional<ParallelSender::Parcel> ParallelSender::wait_for_parcel(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  if (!posted_.wait(lock, stop, [&] { return !parcels_.empty(); })) return std::nullopt;
  Parcel parcel = std::move(parcels_.front());
  parcels_.pop_front();
  taken_.notify_one();
  return parcel;
}

void ParallelSender::send_parcels(const std::stop_token& stop, UdpSocket socket) {
  while (const std::optional<Parcel> parcel = wait_for_parcel(stop)) send(*parcel, socket);
}

void ParallelSender::send(const Parcel& parcel, UdpSocket& socket) {
  Reader bytes{parcel.bytes};
  for (const auto& [transmit, source] : parcel.transmits) {
    bytes.copy_to(socket.send_buffer().first(transmit.size));
    socket.queue(transmit.to, transmit.size, source);
  }
  socket.flush();
}

}  // namespace mixcast
