#include "origin/join/rung_cut.h"

#include "origin/join/seam_track.h"

namespace mixcast::joiner {
namespace {

// A rung's pictures from the connection in which the seam lies. Their timestamps rise.
struct Connection {
  std::span<const Pes> pictures;
  std::optional<std::int64_t> seam_time;  // Of the main video.

  Connection(const RungAtSeam& rung, const SeamTrack& track, Surroundings input) {
    std::optional<std::int64_t> now;
    std::size_t packets = 0;
    std::size_t first = 0;
    const auto read = [&](ByteView media, bool is_after) {
      for (const TsPacket packet : ts_packets(media)) {
        packets += static_cast<std::size_t>(packet.pid() == rung.pid && !packet.payload().empty());
        const auto time = packet.dts();
        // The earlier connection's last pictures may come late.
        if (time && now && packet.pid() == rung.pid && ticks_between(*now, *time) > kFurthestCut)
          first = packets;
        if (!time || packet.pid() != rung.main_pid) continue;
        const bool begins_anew = now && ticks_between(*now, *time) < 0;
        if (begins_anew && seam_time) return;
        if (begins_anew) first = packets;
        if (is_after && !seam_time) seam_time = time;
        now = time;
      }
    };
    read(input.before, false);
    read(input.after, true);
    if (!seam_time) seam_time = now;
    pictures = {std::ranges::lower_bound(track.all, first, {}, &Pes::packet),
                std::ranges::lower_bound(track.all, packets, {}, &Pes::packet)};
  }

  [[nodiscard]] bool rises() const {
    const auto falls = [](const Pes& one, const Pes& next) {
      return ticks_between(one.time, next.time) <= 0;
    };
    return std::ranges::adjacent_find(pictures, falls) == pictures.end();
  }
};

class RungCut {
 public:
  RungCut(const RungAtSeam& rung, Surroundings old_input, Surroundings new_input)
      : rung_(rung),
        old_(rung.pid, old_input),
        next_(rung.pid, new_input),
        ours_(rung, old_, old_input),
        theirs_(rung, next_, new_input) {}

  std::optional<AudioCut> cut() {
    if (!are_comparable()) return std::nullopt;
    const Pes* best = nullptr;
    for (const Pes& first : theirs_.pictures) {
      if (is_safe(first) && (best == nullptr || worth_of(first) > worth_of(*best))) best = &first;
    }
    if (best == nullptr) return std::nullopt;
    const std::size_t end = end_of_old(*best);
    return AudioCut{.dropped = old_.seam_packet - std::min(end, old_.seam_packet),
                    .old_rest = old_.packets_between(old_.seam_packet, end),
                    .new_lead = next_.packets_between(best->packet, next_.seam_packet),
                    .skipped = best->packet - std::min(best->packet, next_.seam_packet)};
  }

 private:
  [[nodiscard]] bool are_comparable() const {
    return ours_.seam_time && theirs_.seam_time && ours_.rises() && theirs_.rises() &&
           std::abs(ticks_between(*ours_.seam_time + rung_.offset, *theirs_.seam_time)) <= kFurthestCut;
  }

  // The old pictures that come before that new one.
  [[nodiscard]] std::span<const Pes> kept_before(const Pes& first) const {
    return {ours_.pictures.begin(), std::ranges::partition_point(ours_.pictures, [&](const Pes& each) {
              return ticks_between(each.time + rung_.offset, first.time) > kRounding;
            })};
  }

  // In its packets.
  [[nodiscard]] std::size_t end_of_old(const Pes& first) const {
    const std::size_t index = std::to_address(kept_before(first).end()) - old_.all.data();
    return index < old_.all.size() ? old_.all[index].packet : old_.packets.size();
  }

  [[nodiscard]] bool is_safe(const Pes& first) const {
    const auto kept = kept_before(first);
    const auto dropped = static_cast<std::int64_t>(old_.seam_packet - end_of_old(first));
    if (!next_.packets[first.packet].random_access() || dropped > rung_.written) return false;
    if (dropped <= 0 && rung_.latest && ticks_between(*rung_.latest, first.time) <= kRounding) return false;
    const auto has = [](std::span<const Pes> pictures, std::int64_t time) {
      return std::ranges::any_of(pictures, [&](const Pes& each) {
        return !each.has_gap && std::abs(ticks_between(each.time, time)) <= kRounding;
      });
    };
    const std::size_t passed = &first - theirs_.pictures.data();
    const auto new_replaces = [&](const Pes& each) {
      return each.packet >= old_.seam_packet ||
             has(theirs_.pictures.subspan(passed), each.time + rung_.offset);
    };
    const auto old_replaces = [&](const Pes& each) {
      return each.packet < next_.seam_packet || has(kept, each.time - rung_.offset) ||
             (rung_.latest && has(theirs_.pictures.subspan(passed - 1, 1), *rung_.latest));
    };
    return std::ranges::all_of(ours_.pictures.subspan(kept.size()), new_replaces) &&
           std::ranges::all_of(theirs_.pictures.first(passed), old_replaces);
  }

  // More pictures, or as many with a cut that is nearer to the seam.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> worth_of(const Pes& first) const {
    return {std::ssize(kept_before(first)) - (&first - theirs_.pictures.data()),
            -std::abs(first.begin - next_.seam)};
  }

  const RungAtSeam& rung_;
  SeamTrack old_;
  SeamTrack next_;
  Connection ours_;
  Connection theirs_;
};

}  // namespace

std::optional<AudioCut> cut_resuming_rung(const RungAtSeam& rung, Surroundings old_input,
                                          Surroundings new_input) {
  return RungCut{rung, old_input, new_input}.cut();
}

}  // namespace mixcast::joiner
