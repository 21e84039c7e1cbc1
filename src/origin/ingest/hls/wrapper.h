#pragma once

#include <deque>

#include "origin/ingest/hls/place.h"
#include "origin/ingest/hls/programs.h"

namespace mixcast::ingest::hls {

// Carries a site's segments unparsed, as the cargo of blank pictures (docs/spec/carrying.md). To all that
// follows, from the input log to a page's sources, they are an encoder's ladder.
//
// A mesh books a steady rate, so each segment is spread over a little less than its own duration.
class Wrapper final : public Muxer {
 public:
  static constexpr Duration kFramePeriod = 40ms;

  // Timestamps and keyframes go by `clock`, the time at `now`, so that a standby has the same.
  Wrapper(Instant now, EventTime clock, Lineup lineup);

  Result<> add(Instant now, Download download) override;
  [[nodiscard]] std::vector<Paced> poll(Instant now) override;
  [[nodiscard]] std::vector<Paced> flush(Instant now) override;
  [[nodiscard]] std::size_t held(std::size_t track) const override { return queues_[track].waiting.size(); }
  [[nodiscard]] Instant next_wakeup() const override { return zero_ + (frame_ + 1) * kFramePeriod; }
  [[nodiscard]] bool is_empty() const override { return !had_cargo_ && !has_cargo(); }
  [[nodiscard]] bool is_full() const override;

 private:
  struct Parcel {
    Download download;
    Instant due;
    std::array<std::uint8_t, 32> sha256{};
    Bytes place;  // That record, or nothing if no request can be tied to it.
    std::size_t sent = 0;
    bool is_announced = false;
  };
  struct Carried {
    std::string tail;  // Of its address, below the root.
    std::string url;
    std::vector<std::string> query;
    std::array<std::uint8_t, 32> sha256{};
  };
  struct Queue {
    std::deque<Parcel> waiting;
    Bytes last_notice;  // Of the segment before those.
    std::deque<Carried> latest;
    bool is_untied = false;  // A player's request cannot be told from one for another track.
    bool is_told = false;    // The organizer has heard of such a doubt.
  };

  [[nodiscard]] Bytes record_for(const Place& place) const;
  [[nodiscard]] bool may_name_the_track(const std::string& pair, std::size_t track) const;
  void note_carried(std::size_t track, Carried carried);
  void untie(std::size_t track);
  void tell_of_doubt(std::size_t track);
  [[nodiscard]] bool has_cargo() const;
  [[nodiscard]] Bytes notice_of(const Parcel& parcel) const;
  [[nodiscard]] Bytes take_notices(Instant now, bool repeats);
  [[nodiscard]] Bytes take_parts(Instant now, Queue& queue);

  Lineup lineup_;
  Programs programs_;
  std::vector<Queue> queues_;           // By track.
  std::array<std::uint8_t, 16> run_{};  // Random. What a loader has proven holds for no other run.
  Instant zero_;                        // Of the clock.
  std::int64_t frame_;                  // The latest, counted from then.
  std::optional<int> since_keyframe_;
  bool had_cargo_ = false;  // The latest frame. A reader knows that it is whole only by the next.
};

}  // namespace mixcast::ingest::hls
