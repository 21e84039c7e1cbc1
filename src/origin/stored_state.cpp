#include "origin/stored_state.h"

#include "origin/archive/evidence.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/ledger.h"
#include "origin/failover/host/insist.h"

namespace mixcast {

HighWater high_water(const Archive& archive, const KeyMark& mark) {
  HighWater water = archive.high_water();
  water.add(mark.found());
  return water;
}

std::optional<EventTime> last_moment(const Path& data, const Archive& archive, const KeyMark& mark,
                                     bool is_original) {
  const auto notes = read_notes(data);
  const auto ledger = read_ledger(data);
  const HighWater water = high_water(archive, mark);
  const bool is_latest = water.number > archive.high_water().number ? mark.is_original() : is_original;
  if (!notes || !ledger || !water.time || !is_latest) return std::nullopt;
  auto births = births_of_kept(data);
  if (!births) return std::nullopt;
  std::set<EventTime>& times = *births;
  times.merge(notes->times_of_ends());
  times.insert({*water.time, (*ledger)[ledger->last_ordered()].ordered.value_or(EventTime{})});
  return *times.rbegin();
}

LonePast lone_past(const Path& data, const Archive& archive, const KeyMark& mark) {
  LonePast past{.notes = standby::insist_on([&] { return read_notes(data); }, {}).value(),
                .stored = archive.high_water().number,
                .marked = mark.found().number,
                .marked_at = mark.found().time,
                .ended = mark.ended(),
                .marked_event = mark.found().event,
                .had_partners = high_water(archive, mark).term != 0};
  past.note_loss(data).or_else(warn);
  return past;
}

standby::MemberConfig member_config(const OriginOptions& options, const OriginConfig& config,
                                    const Archive& archive, const KeyMark& mark, const Notes& notes) {
  const standby::Config& flags = options.standby;
  return {.key = config.event.key,
          .address =
              options.own_tracker.value_or(standby::address_towards(flags.partners.front(), options.listen)),
          .partners = flags.partners,
          .copy_rate = flags.copy_rate,
          .even_if_unfit = flags.even_if_unfit,
          .stored{archive.high_water().number, archive.high_water().time.value_or(EventTime{}),
                  archive.high_water().event},
          .notes = notes,
          .disk = disk_id(options.data),
          .disk_age = disk_age(options.data),
          .ended = mark.ended(),
          .stored_term = archive.high_water().term};
}

}  // namespace mixcast
