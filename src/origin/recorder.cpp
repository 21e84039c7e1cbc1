#include "origin/recorder.h"

#include "origin/archive/rung_names.h"

namespace mixcast {
namespace {

Note time_note(EventTime ended) { return {NoteKind::kTime, ended.time_since_epoch() / 1ms}; }

}  // namespace

Recorder::Recorder(const OriginOptions& options, const OriginConfig& config, Publisher& publisher,
                   Archive archive, KeyMark mark)
    : options_(options),
      channel_(config.event.key.channel),
      is_free_(!config.event.ticket_issuer && !config.event.own_tickets),
      publisher_(publisher),
      lone_past_(config.event.elected ? std::nullopt : std::optional{lone_past(options.data, archive, mark)}),
      archive_(std::move(archive), std::move(mark)) {
  note_rung_names(options.data, wall_clock(), config.rung_names).or_else(warn);
}

void Recorder::store(Segment segment) {
  if (lone_past_ && linked_run_ != announcer().first_segment()) link_to_past(segment);
  if (is_free_) note_free(segment);
  archive_.store(std::move(segment), announcer().term());
}

// Without a ticket, rewind serves only runs with this note, so that a lost one gives nothing away.
void Recorder::note_free(const Segment& segment) {
  const Witness last = std::exchange(last_free_, {segment.id, segment.born});
  const bool is_same_term = std::exchange(free_term_, announcer().term()) == announcer().term();
  if (is_same_term && segment.id == last.number + 1 && segment.born - last.born <= kLongestBreak) return;
  const Note note{NoteKind::kFree, segment.id};
  if (!lone_past_) return publisher_.partnership()->member().copier().note_term(note);
  write_note(options_.data, note).or_else(warn);
}

void Recorder::link_to_past(Segment& first) {
  if (linked_run_) lone_past_->stored = first.previous;
  hear_witnesses().or_else(warn);
  if (linked_run_) lone_past_->told = lone_past_->last();  // It has not stopped, so it is its own witness.
  linked_run_ = announcer().first_segment();
  lone_past_->link(first);
  lone_past_->note_break(options_.data, first).or_else(warn);
}

Result<> Recorder::hear_witnesses() {
  if (!lone_past_) return {};
  if (linked_run_ && announcer().has_lost()) lone_past_->stored = publisher_.last_numbered();
  lone_past_->told = announcer().published_before();
  // Our beacon replaces the one that says so, and we may be restarted before we have stored anything.
  if (!linked_run_ && announcer().ended_before() > lone_past_->ended)
    KeyMark::note_end(options_.key_file, channel_, announcer().ended_before());
  lone_past_->ended = std::max(lone_past_->ended, announcer().ended_before());
  return lone_past_->note_loss(options_.data);
}

// It names the event's last segment, whichever run or server published that.
Result<> Recorder::store_end(EventTime ended) {
  hear_witnesses().or_else(warn);
  write_end_time(ended);
  if (linked_run_) return write_end(std::max(lone_past_->told, publisher_.last_numbered()), ended);
  if (lone_past_ && lone_past_->on_disk() == 0) return {};
  if (lone_past_) return write_end(lone_past_->end_without_run(options_.data), ended);

  standby::Member& member = publisher_.partnership()->member();
  const SegmentId last = member.state().stored.number;
  member.copier().note_term(time_note(ended));
  member.copier().note_end(last, ended, event_of(last));
  return write_end(last, ended);
}

// With partners the loop must not wait for a large folder to be listed.
EventId Recorder::event_of(SegmentId last) const {
  if (!lone_past_) return publisher_.partnership()->member().state().stored.event;
  const auto catalog = read_catalog(options_.data);
  const StoredRun* run = catalog ? catalog->holder_of(last) : nullptr;
  return run != nullptr ? catalog->events()[run->event].id : EventId{};
}

void Recorder::write_end_time(EventTime ended) { write_note(options_.data, time_note(ended)).or_else(warn); }

Result<> Recorder::write_end(SegmentId last, std::optional<EventTime> ended) {
  if (last == 0) return {};
  const Note note = ended ? end_note(last, *ended, event_of(last)) : Note{NoteKind::kEnd, last};
  if (const Result<> written = write_note(options_.data, note); !written)
    return fail("the event has ended, but the archive does not say so: {}", written.error());
  KeyMark::note_end(options_.key_file, channel_, last);
  return {};
}

}  // namespace mixcast
