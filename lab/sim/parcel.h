#pragma once

#include <cstring>
#include <memory>

#include "base/bytes.h"
#include "lab/network/network.h"
#include "lab/sim/prefetch.h"

namespace mixcast::lab {

// A datagram on its way. In memory its bytes follow it directly, and the next parcel follows them.
struct Parcel {
  Flight flight;
  std::int32_t downlink_us = -1;  // How long it spends in the downlink. Unknown until it gets there.
  std::uint16_t size = 0;
  bool coded = false;

  [[nodiscard]] bool entered_downlink() const { return downlink_us >= 0; }
  // When its receiver must next look at it.
  [[nodiscard]] Duration due() const { return flight.arrives + Duration{std::max(downlink_us, 0)}; }
  [[nodiscard]] ByteSpan bytes() { return {reinterpret_cast<std::uint8_t*>(this + 1), size}; }
  [[nodiscard]] std::size_t footprint() const {
    return sizeof(Parcel) + (size + alignof(Parcel) - 1) / alignof(Parcel) * alignof(Parcel);
  }
};

// Parcels packed end to end.
class Crate {
 public:
  static constexpr std::size_t kTypicalBytes = 4096;

  // Grows if it must.
  void add(const Parcel& parcel, ByteView bytes) {
    if (!fits(parcel)) reserve(2 * (used_ + parcel.footprint()));
    std::memcpy(&memory_[used_], &parcel, sizeof parcel);
    std::memcpy(&memory_[used_] + sizeof parcel, bytes.data(), bytes.size());
    used_ += parcel.footprint();
  }
  void reserve(std::size_t capacity) {
    auto larger = std::make_unique_for_overwrite<std::uint8_t[]>(capacity);
    std::copy_n(memory_.get(), used_, larger.get());
    memory_ = std::move(larger);
    capacity_ = capacity;
  }
  void clear() { used_ = 0; }

  [[nodiscard]] bool fits(const Parcel& parcel) const { return used_ + parcel.footprint() <= capacity_; }

  // Finding each parcel takes reading the one before it, so without this the cache misses come one by one.
  void warm() const { prefetch(memory_.get(), std::min<std::size_t>(used_, kTypicalBytes)); }

  template <typename Visit>
  void for_each(Visit visit) {
    for (std::size_t at = 0; at < used_;) {
      auto& parcel = *reinterpret_cast<Parcel*>(&memory_[at]);
      at += parcel.footprint();
      visit(parcel);
    }
  }

 private:
  std::unique_ptr<std::uint8_t[]> memory_;
  std::uint32_t used_ = 0;
  std::uint32_t capacity_ = 0;
};

}  // namespace mixcast::lab
