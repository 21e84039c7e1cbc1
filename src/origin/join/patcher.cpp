#include "origin/join/patcher.h"

#include <ranges>

#include "media/pes_writer.h"
#include "origin/join/patches.h"

namespace mixcast::joiner {
namespace {

// On either side of a clip. They outlast its parallels.
constexpr auto kComparedPictures = static_cast<std::int64_t>(2 * kPicturesAroundSeam);
constexpr std::size_t kMostComparedClips = 2048;

// The export's packets around a clip, and what is to be put among them.
class Window {
 public:
  explicit Window(ByteView tables) : units_(tables) {}

  void add(StitchedClip& clip) {
    for (std::size_t index = 0; const TsPacket packet : ts_packets(clip.media)) {
      units_.add(packet, clip.shifts[index]);
      places_.push_back({&clip, index++, packet});
    }
  }
  [[nodiscard]] SideUnits& units() { return units_; }

  void plan(int pid, const Patch& patch) {
    const std::size_t next =
        patch.next != nullptr ? units_.place_of(patch.next->pes_packet()) : places_.size();
    if (!patch.after_last.units.empty()) {
      std::size_t last = next - 1;
      while (places_[last].packet.pid() != pid || places_[last].packet.payload().empty()) --last;
      // Packets that no table lists yield no units, and may be the very ones.
      if (patch.next == nullptr && last > units_.place_of(patch.last->last_packet())) return;
      insertions_[{last, 1}] = {pack(pid, patch.after_last, places_[last].packet.counter() + 1),
                                patch.last->time - patch.last->dts};
    }
    if (!patch.before_next.units.empty()) {
      const auto count = static_cast<int>(pack(pid, patch.before_next, 0).size() / kTsPacketBytes);
      insertions_[{next, 0}] = {pack(pid, patch.before_next, places_[next].packet.counter() - count),
                                patch.next->time - patch.next->dts};
    }
  }

  // Each PES packet with a stray goes, and its other units are packed anew.
  void plan_removal(int pid, const std::vector<const SideUnits::Unit*>& strays) {
    const std::vector<SideUnits::Unit>& all = units_.tracks().at(pid).units;
    for (const SideUnits::Unit* stray : strays) {
      const auto pes = std::ranges::equal_range(all, stray->pes_packet(), {}, &AccessUnit::pes_packet);
      if (!pes.front().begins_pes() || (pes.end() != all.end() && !pes.end()->begins_pes())) continue;
      const std::size_t first = units_.place_of(stray->pes_packet());
      for (std::size_t at = first; at < places_.size(); ++at) {
        if (places_[at].packet.pid() != pid || places_[at].packet.payload().empty()) continue;
        if (at > units_.place_of(pes.back().last_packet()) && places_[at].packet.starts_unit()) break;
        insertions_[{at, 0}] = {.replaces = true};
      }
      Insertion& rest = insertions_[{first, 0}];
      rest.shift = stray->time - stray->dts;
      for (const SideUnits::Unit& unit : pes) {
        const auto counter =
            places_[first].packet.counter() + static_cast<int>(rest.packets.size() / kTsPacketBytes);
        if (!std::ranges::binary_search(strays, &unit))
          std::ranges::copy(pack(pid, {{&unit, 1}}, counter), std::back_inserter(rest.packets));
      }
    }
  }

  void carry_out() {
    constexpr std::ptrdiff_t kPacket = kTsPacketBytes;
    for (const auto& [where, insertion] : insertions_ | std::views::reverse) {
      Bytes& media = places_[where.first].clip->media;
      std::vector<std::int64_t>& shifts = places_[where.first].clip->shifts;
      const auto at = static_cast<std::ptrdiff_t>(places_[where.first].index + where.second);
      const std::ptrdiff_t end = at + (insertion.replaces ? 1 : 0);
      media.insert(media.erase(media.begin() + at * kPacket, media.begin() + end * kPacket),
                   insertion.packets.begin(), insertion.packets.end());
      shifts.insert(shifts.erase(shifts.begin() + at, shifts.begin() + end),
                    insertion.packets.size() / kTsPacketBytes, insertion.shift);
    }
  }

 private:
  struct Place {
    StitchedClip* clip = nullptr;
    std::size_t index = 0;
    TsPacket packet;
  };
  struct Insertion {
    Bytes packets;
    std::int64_t shift = 0;
    bool replaces = false;  // The packet at its place.
  };

  [[nodiscard]] Bytes pack(int pid, const Patch::Part& part, int counter) const {
    Bytes packets;
    counter &= 15;
    for (const AccessUnit& unit : part.units) {
      const PesBuffer::Label label{.stamps = {{unit.pts + part.shift, unit.dts + part.shift}},
                                   .flagged = unit.flagged};
      append_pes(packets, pid, counter, {units_.tracks().at(pid).pes_stream, label, unit.bytes});
    }
    return packets;
  }

  SideUnits units_;
  std::vector<Place> places_;
  std::map<std::pair<std::size_t, std::size_t>, Insertion> insertions_;  // Before (0) or behind (1) a packet.
};

}  // namespace

void Patcher::add(StitchedClip clip) {
  Held& held = held_.emplace_back(Held{std::move(clip), pictures_});
  tables_.observe(held.media);
  if (!held.parallels.empty()) held.tables = tables_.lacked_by({});
  const ElementaryStream* video = tables_.tables().first(ElementaryStream::Kind::kVideo);
  for (const TsPacket packet : ts_packets(held.media))
    pictures_ += video != nullptr && packet.pid() == video->pid && packet.dts() ? 1 : 0;
  patch_due();
}

void Patcher::finish() {
  finished_ = true;
  patch_due();
}

std::optional<StitchedClip> Patcher::poll() {
  if (patched_ == 0) return std::nullopt;
  const std::int64_t next = patched_ < held_.size() ? held_[patched_].picture : pictures_;
  if (!finished_ && next - held_.front().picture <= kComparedPictures && patched_ <= kMostComparedClips)
    return std::nullopt;
  StitchedClip clip = std::move(static_cast<StitchedClip&>(held_.front()));
  held_.pop_front();
  --patched_;
  has_passed_any_ = true;
  return clip;
}

void Patcher::patch_due() {
  for (; patched_ < held_.size(); ++patched_) {
    const Held& clip = held_[patched_];
    if (!clip.parallels.empty() && !finished_ && pictures_ - clip.picture <= kComparedPictures &&
        held_.size() - patched_ <= kMostComparedClips)
      return;
    for (const auto& parallel : clip.parallels) patch(patched_, *parallel);
  }
}

void Patcher::patch(std::size_t index, const Parallel& parallel) {
  const Held& clip = held_[index];
  SideUnits theirs{clip.tables};
  const auto read = [&](std::span<const Clip> clips) {
    for (const Bytes media = read_(clips); const TsPacket packet : ts_packets(media))
      theirs.add(packet, clip.take_shift - parallel.offset);
  };
  read(parallel.before);
  read(parallel.after);
  theirs.finish();

  // An excerpt may end anywhere, so only a clip's own parallels tell that the show ends with it.
  const bool has_end = finished_ && index + 1 == held_.size();
  const auto edit = [&](const auto& plan) {
    Window window{clip.tables};
    for (Held& each : held_) window.add(each);
    window.units().finish();
    for (const auto& [pid, track] : window.units().tracks()) {
      if (const auto other = theirs.tracks().find(pid); other != theirs.tracks().end())
        plan(window, pid, TrackView{window.units(), track, !has_passed_any_, has_end},
             TrackView{theirs, other->second, parallel.has_beginning, parallel.has_end});
    }
    window.carry_out();
  };
  edit([](Window& window, int pid, const TrackView& exported, const TrackView& other) {
    window.plan_removal(pid, find_strays(exported, other));
  });
  edit([](Window& window, int pid, const TrackView& exported, const TrackView& other) {
    for (const Patch& found : find_patches(exported, other)) window.plan(pid, found);
  });
}

}  // namespace mixcast::joiner
