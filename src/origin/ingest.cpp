#include "origin/ingest.h"

#include <fcntl.h>

namespace mixcast {
namespace {

// So that a frame of any size is one write and one read. It is the most that an ordinary user may ask for.
constexpr int kPipeBytes = 1 << 20;
constexpr std::size_t kMaxHeldBytes = 32 << 20;  // Beyond this the source has to wait.
constexpr Duration kWarningInterval = 10s;
// A source that falls silent again leaves the doubt open, but its input is due at the viewers.
constexpr Duration kLongestDoubt = 1s;
// What mixcast-ingest has not logged is due on the disk sooner.
constexpr Duration kLongestUnlogged = 100ms;
constexpr Duration kNoticeableStall = 500ms;
constexpr Duration kUnplayableLag = 1s;
constexpr Duration kLongestLag = 2s;
constexpr Duration kNoticeableLostTime = 3s;
constexpr Duration kLongestCatchingUp = 500ms;  // A stop has 2 s.
constexpr int kReadsOfAPipe = 4;
constexpr Duration kRefill = 200ms;  // For what waits behind the pipe, on a busy machine.
constexpr Duration kPause = 200ms;
constexpr Duration kWaking = 400ms;  // For the writer to find what has come in a pause.
constexpr Duration kSlowWaking = 1s;
constexpr Duration kPromptAnswer = 50ms;
constexpr Duration kLongestWaitForKeyframe = 2s;

constexpr std::string_view kNotTs = "the input is not MPEG-TS (with ffmpeg, use -f mpegts)";
constexpr std::string_view kNoKeyframe =
    "the input has had no keyframe (an IDR picture, or random_access_indicator on the video PID)";
constexpr std::string_view kGap =
    "the input has a gap, and so has the recording: packets were lost on the way here, or the encoder began "
    "anew";
constexpr std::string_view kUnread = "input that had arrived, but could not be read before the stop or End";
constexpr std::string_view kUnwritten = "input that the disk has refused";
constexpr std::string_view kLeftInLog =
    "the stop could not wait for a backlog of input. That stays in the data folder, and the recording has it";
constexpr std::string_view kLeftInFile = "the stop has left the rest of the input unread";
constexpr std::string_view kOnlySound =
    "the input has sound but no video, so nothing is published. Have the encoder send H.264";

bool is_only_sound(const ProgramTables& program) {
  const auto is_sound = [](const ElementaryStream& stream) {
    return stream.kind() == ElementaryStream::Kind::kAudio;
  };
  return !program.streams().empty() && std::ranges::all_of(program.streams(), is_sound);
}

bool are_marks(ByteView bytes) {
  const auto is_mark = [](const TsPacket& packet) { return ConnectionMark::parse(packet).has_value(); };
  return bytes.size() % kTsPacketBytes == 0 && std::ranges::all_of(ts_packets(bytes), is_mark);
}

}  // namespace

Ingest::Ingest(Instant now, int fd, std::function<void(Cut&)> on_cut, std::function<bool()> writer_is_paused)
    : fd_(fd),
      on_cut_(std::move(on_cut)),
      writer_is_paused_(std::move(writer_is_paused)),
      last_awake_(now),
      buffer_(kPipeBytes / kReadsOfAPipe),
      dater_(now),
      next_source_{TakeId{Reader{fresh_seed()}.u64() | 1}},
      next_warning_(now + kWarningInterval) {
  fcntl(fd_, F_SETPIPE_SZ, kPipeBytes);
}

Result<> Ingest::advance(Instant now, bool readable) {
  note_awake(now);
  if (!reading()) return {};
  // We may have been held up since the sleep that found nothing.
  if (!readable && now > dater_.next_look()) readable = unread_bytes(fd_) > 0;
  if (readable) {
    dater_.set_known_late(lateness_is_announced(fd_));
    dater_.set_line_clear(clear_line_is_announced(fd_));
  }
  // On a busy machine the writer takes longer to wake.
  if (empty_) dater_.set_source_waking(now < awake_by_ + kSlowWaking);
  dater_.look(now, readable);
  if (!dater_.in_doubt() || (!doubted_.empty() && now - doubted_.front().read > kLongestDoubt))
    release_doubted(now);
  Result<> outcome = readable ? read(now) : Result<>{};
  if (!is_logged_ && !doubted_.empty() && now - doubted_.front().read >= kLongestUnlogged) guess_doubted(now);
  if (doubted_.size() > guessed_) cutter_.expect_more(now);
  cutter_.handle_wakeup(now);
  collect_cuts();
  announce_unstored(now);
  warn_of_oddities(now);
  warn_of_forgiven_lag();
  warn_of_losses(now);
  return outcome;
}

// So that mixcast-ingest keeps its copy.
void Ingest::announce_unstored(Instant now) {
  const bool holds_sound = !has_begun_ && cutter_.left_out().sound > LeadIn::kPriming &&
                           now - flows_since_ < LeadIn::kLongestHeadStart;
  const bool holds_some = !doubted_.empty() || holds_sound || disk_is_behind_;
  if (std::exchange(holds_unstored_, holds_some) != holds_some) announce_doubt(fd_, holds_some);
}

void Ingest::note_awake(Instant now) {
  const Instant before = std::exchange(last_awake_, now);
  if (now - before <= kPause && !writer_is_paused()) return;
  // What comes after End is not owed, so a later pause only holds up a wait that has begun.
  if (!read_since_end_)
    awake_by_ = now + kWaking;
  else if (before < awake_by_)
    awake_by_ += now - before;
}

void Ingest::ask_writer(Instant until) {
  if (ended_) return;
  asked_at_ = std::min(asked_at_, host_now());
  call_roll(fd_);
  for (; writer_is_silent(fd_) && host_now() < until; poll(nullptr, 0, 1)) std::ignore = writer_is_paused();
}

bool Ingest::writer_owes_input() {
  if (asked_at_ == kNever) ask_writer(host_now() + kPromptAnswer);
  // One that has filled the pipe since then has had the CPU to announce a backlog.
  writer_was_idle_ =
      writer_was_idle_ || ended_ || read_since_end_ > std::size_t{kPipeBytes} || !writer_has_work(fd_);
  return !writer_was_idle_;
}

bool Ingest::writer_hangs() const {
  const Instant before = host_now() - kWaking;
  return (asked_at_ < before && writer_is_silent(fd_)) ||
         (last_read_ < before && writer_has_unread_input(fd_) && unread_bytes(fd_) == 0);
}

bool Ingest::has_backlog() const {
  return !ended_ && (writer_is_paused() || backlog_is_announced(fd_) || unread_bytes(fd_) >= kBacklogBytes);
}

bool Ingest::is_behind(Instant now) const {
  if (is_waking(now)) return true;
  return !ended_ && (backlog_is_announced(fd_) || unread_bytes(fd_) > 0 || now - last_full_read_ < kRefill);
}

void Ingest::close(Instant now) {
  // A file loses nothing. And what mixcast-ingest has written a moment ago may be from after the End.
  if (has_backlog() || (!ended_ && writer_hangs()))
    leave_backlog(!is_file() &&
                  (is_logged_ ? unread_bytes(fd_) >= buffer_.size()
                              : unread_bytes(fd_) >= kBacklogBytes || backlog_is_announced(fd_)));
  finish(now);
}

void Ingest::close_soon(Instant now) {
  if (asked_at_ == kNever) ask_writer(host_now() + kPromptAnswer);
  is_waking(now) || (writer_is_silent(fd_) && !writer_hangs()) ? close_once_read(now) : close(now);
}

bool Ingest::is_file() const { return lseek(fd_, 0, SEEK_CUR) >= 0; }

void Ingest::catch_up_and_close() { hurry(host_now() + kLongestCatchingUp); }

void Ingest::save_backlog(Instant until) {
  holds_cuts_ = false;
  cuts_.clear();
  undated_.clear();
  held_bytes_ = 0;
  if (ended_) return;
  hurry(std::max(until, host_now() + kLongestCatchingUp));
  // The event may go on after the next start. A log that stays has that sound, and must not find it stored.
  if (!keeps_lone_sound_ || has_begun_ || read_since_end_ || (is_logged_ && has_left_backlog_)) return;
  has_begun_ = true;
  begin();
}

void Ingest::note_stopping() const { announce_hurry(fd_); }

void Ingest::note_unwritten(Instant born) {
  if (!is_logged_ && !is_file()) lose(kUnwritten, born);
}

void Ingest::hurry(Instant until) {
  note_awake(host_now());
  note_stopping();
  ask_writer(until);
  if (!ended_ && writer_is_silent(fd_)) leave_backlog();
  const bool piled_up = !ended_ && unread_bytes(fd_) >= kBacklogBytes;
  while (!piled_up && writer_owes_input() && host_now() < until) poll(nullptr, 0, 2);
  if (!piled_up && writer_owes_input() && !is_behind(host_now())) leave_backlog();
  for (pollfd input = interest(); reading() && delay_is_announced(fd_) && host_now() < until;) {
    if (poll(&input, 1, 2) > 0) std::ignore = advance(host_now(), true);
  }
  if (host_now() >= until && reading() && delay_is_announced(fd_)) leave_backlog();
  for (int reads = 0; piled_up || is_behind(host_now()); ++reads) {
    const Duration left = until - host_now();
    pollfd input = interest();
    if (!reading() || (reads > kReadsOfAPipe && left <= 0s) ||
        poll(&input, 1, std::max(left, kRefill) / 1ms) <= 0 || !advance(host_now(), true))
      return close(host_now());
  }
  finish(host_now());
}

void Ingest::close_once_read(Instant now) {
  note_awake(now);
  if (!(writer_owes_input() || is_behind(now)) || !has_patience(now, false)) finish(now);
}

bool Ingest::owes_backlog(Instant now) {
  note_awake(now);
  return (writer_owes_input() || is_waking(now) || has_backlog()) && has_patience(now, true);
}

bool Ingest::has_patience(Instant now, bool waits_for_room) {
  if (!read_since_end_ || (reading() ? unread_bytes(fd_) > 0 : waits_for_room)) last_progress_ = now;
  if (!read_since_end_ && log_bytes_) most_backlog_ += log_bytes_();
  read_since_end_ = read_since_end_.value_or(0);
  if (*read_since_end_ > most_backlog_ || now - last_progress_ > longest_halt_) leave_backlog(true);
  return !has_left_backlog_;
}

void Ingest::leave_backlog(bool is_certain) {
  const bool is_first = !std::exchange(has_left_backlog_, true);
  if (writer_hangs() || (is_certain && (!is_logged_ || read_since_end_))) {
    if (!std::exchange(lacks_backlog_, true)) lose(kUnread, kNever);
  } else if (is_first && (is_logged_ || is_file())) {
    warnings_.emplace_back(is_logged_ ? kLeftInLog : kLeftInFile);
  }
}

void Ingest::lose(std::string_view what, Instant at) {
  warnings_.push_back(fmt::format("lost {}: the recording lacks it", what));
  mark_loss(at, std::min(asked_at_, host_now()));
}

// After an End, the present would be the next event's. Losses with no cut between them are one.
void Ingest::mark_loss(Instant at, Instant until) {
  const Instant without_cut = read_since_end_ ? began_ : host_now();
  const bool is_known = std::exchange(last_loss_, next_source_.offset) == next_source_.offset;
  if ((is_known && until == kLongAgo) || !on_loss_) return;
  on_loss_(std::min(last_born_ != kLongAgo ? last_born_ : without_cut, at), until);
}

void Ingest::finish(Instant now) {
  std::ignore = end(now);
  collect_cuts();
}

void Ingest::begin() {
  for (Cut& cut : on_early_sound_ ? cutter_.take_early_sound() : std::vector<Cut>{}) {
    cut.source = std::exchange(next_source_, next_source_.plus(cut.size));
    on_early_sound_(cut);
  }
  if (cutter_.left_out().sound > LeadIn::kPriming || cutter_.left_out().pictures > 0) {
    warnings_.push_back(
        fmt::format("left out {:.2f} s of audio and {} pictures that came before the input's first keyframe",
                    to_seconds(cutter_.left_out().sound), cutter_.left_out().pictures));
  }
}

void Ingest::collect_cuts() {
  if (cutter_.saw_keyframe() && !std::exchange(has_begun_, true)) begin();
  while (auto cut = cutter_.poll_cut()) {
    if (const int count = cut->keyframe ? cutter_.take_undecodable() : 0)
      warnings_.push_back(
          fmt::format("left out {} pictures that came before the encoder's first keyframe", count));
    cut->source = std::exchange(next_source_, next_source_.plus(cut->size));
    last_born_ = cut->born;
    if (on_cut_) on_cut_(*cut);
    if (!holds_cuts_) continue;
    held_bytes_ += cut->size;
    guessed_ > 0 ? undated_.push_back(std::move(*cut)) : cuts_.push_back(std::move(*cut));
  }
}

std::optional<Cut> Ingest::poll_cut() {
  if (cuts_.empty()) return std::nullopt;
  Cut cut = std::move(cuts_.front());
  cuts_.pop_front();
  held_bytes_ -= cut.size;
  return cut;
}

std::optional<std::string> Ingest::poll_warning() {
  if (warnings_.empty()) return std::nullopt;
  std::string warning = std::move(warnings_.front());
  warnings_.pop_front();
  return warning;
}

std::optional<Holdup> Ingest::flaw(Instant now) const {
  if (cutter_.saw_keyframe() && now - last_read_ <= kLongestLag &&
      dater_.forgiven_lag() >= kNoticeableLostTime) {
    return Holdup{.headline = "May be behind live",
                  .text = fmt::format("The encoder has fallen {:.0f} s behind the clock, so viewers may see "
                                      "video that is so much older. Check the load and the line of the "
                                      "encoder and of any gateway, and then restart its stream.",
                                      to_seconds(dater_.forgiven_lag())),
                  .is_only_possible = true};
  }
  if (cutter_.saw_keyframe() || now - last_read_ > kLongestWaitForKeyframe ||
      (!only_sound_ && now - flows_since_ < kLongestWaitForKeyframe))
    return std::nullopt;
  if (only_sound_ || !cutter_.saw_video()) {
    return Holdup{"No picture",
                  "The input has no video, so nothing is published. Give the encoder a video source, and "
                  "set it to H.264 (FFmpeg: -map 0:v -c:v libx264).",
                  true};
  }
  return Holdup{"No keyframe",
                "Video comes in, but it has had no keyframe, so nothing is published. Set the keyframe "
                "interval to 1 s (OBS: Settings, Output, Output Mode: Advanced; FFmpeg: -g).",
                true};
}

Instant Ingest::next_wakeup() const {
  if (!reading()) return kNever;
  return std::min(cutter_.next_wakeup(), dater_.next_look());
}

bool Ingest::reading() const { return !ended_ && held_bytes_ < kMaxHeldBytes; }

Result<> Ingest::read(Instant now) {
  const ssize_t count = ::read(fd_, buffer_.data(), buffer_.size());
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return {};
  if (count < 0) {
    const auto failure = fail_errno("cannot read the input");
    std::ignore = end(now);
    return failure;
  }
  if (count == 0) return end(now);

  const ByteView bytes = ByteView{buffer_}.first(count);
  if (!are_marks(bytes)) {
    empty_ = false;
    if (now - std::exchange(last_read_, now) > kLongestWaitForKeyframe) flows_since_ = now;
  }
  last_progress_ = now;
  if (read_since_end_) *read_since_end_ += count;
  if (count == std::ssize(buffer_)) last_full_read_ = now;
  if (catching_up_ || last_full_read_ == now || is_waking(now)) {
    caught_up_at_ = now + 1ms;
    catching_up_ = is_behind(now);
  }
  framer_.feed(now, bytes);
  while (const auto framed = framer_.poll_packet())
    replays_.add(framed->packet, [&](const TsPacket& packet) { take(now, framed->born, packet); });
  if (!framer_.lost()) return {};
  return end(now).and_then([]() -> Result<> { return fail("{}", kNotTs); });
}

void Ingest::take(Instant now, Instant read, const TsPacket& packet) {
  if (const auto mark = ConnectionMark::parse(packet)) return take_mark(now, *mark);
  if (continuity_.follows_gap(packet)) gap_ = true;
  const Instant dated = dater_.date(read, packet);
  if (dater_.in_doubt()) {
    std::ranges::copy(packet.bytes(), doubted_.emplace_back(Doubted{read, dated}).bytes.begin());
    return;
  }
  release_doubted(now);
  cutter_.handle_packet(now, dated, packet);
}

void Ingest::take_mark(Instant now, ConnectionMark mark) {
  if (!std::exchange(is_logged_, true)) most_backlog_ += 2 * spool_room();
  framer_.set_medium(TsFramer::Medium::kNetwork);  // A crash may tear a packet.
  release_doubted(now);
  cutter_.handle_end();
  collect_cuts();
  if (mark.begins_stream()) {
    dater_.note_connection(mark.at);
    cutter_.begin_stream();
  }
  if (mark.kind == ConnectionMark::Kind::kInputMissing) mark_loss(mark.at);
  mark.place = next_source_;
  if (on_mark_) on_mark_(mark);
}

// A backlog proves itself within milliseconds, so one that has not is most likely live. Only the keeper's
// copy has that guess for its date.
void Ingest::guess_doubted(Instant now) {
  collect_cuts();
  for (; guessed_ < doubted_.size(); ++guessed_)
    cutter_.handle_packet(now, doubted_[guessed_].read, TsPacket{doubted_[guessed_].bytes});
}

void Ingest::release_doubted(Instant now) {
  const bool live = dater_.take_retraction();
  if (doubted_.empty()) return;
  if (guessed_ > 0) collect_cuts();
  for (Cut& cut : std::exchange(undated_, {})) {
    const auto first = std::ranges::lower_bound(doubted_, cut.born, {}, &Doubted::read);
    if (!live && first != doubted_.end()) cut.born = std::min(cut.born, first->dated);
    cuts_.push_back(std::move(cut));
  }
  if (guessed_ > 0 && !live) cutter_.backdate(doubted_[guessed_ - 1].dated);
  for (const Doubted& each : std::span{doubted_}.subspan(std::exchange(guessed_, 0)))
    cutter_.handle_packet(now, live ? each.read : each.dated, TsPacket{each.bytes});
  doubted_.clear();
}

Result<> Ingest::end(Instant now) {
  ended_ = true;
  release_doubted(now);
  cutter_.handle_end();
  if (empty_ || cutter_.saw_keyframe()) return {};
  return fail("{}", framer_.packets() == 0 ? kNotTs : kNoKeyframe);
}

void Ingest::warn_of_oddities(Instant now) {
  longest_stall_ = std::max(longest_stall_, dater_.take_stall().value_or(0s));
  if (longest_stall_ >= kNoticeableStall && now >= next_stall_warning_) {
    next_stall_warning_ = now + kWarningInterval;
    warnings_.push_back(
        fmt::format("the encoder stalled for {:.1f} s and then caught up; what came too late to play "
                    "is recorded, but viewers miss it. Check the encoder's load and its network",
                    to_seconds(std::exchange(longest_stall_, 0s))));
  }
  // A backlog that is soon made up for is named as a stall.
  const auto lag = dater_.lag();
  lagging_since_ = lag > kUnplayableLag ? std::min(lagging_since_, now) : kNever;
  if (lag && last_progress_ - kLongestLag > lagging_since_ && now >= next_lag_warning_) {
    next_lag_warning_ = now + kWarningInterval;
    warnings_.push_back(fmt::format(
        "the encoder's video arrives {:.1f} s late; it is recorded, but viewers miss it. Its line "
        "or its computer is too slow: lower its bitrate, or let it drop frames",
        to_seconds(*lag)));
  }
  const bool only_sound = !cutter_.saw_keyframe() && is_only_sound(cutter_.program());
  if (!std::exchange(only_sound_, only_sound) && only_sound) warnings_.emplace_back(kOnlySound);
  if (now < next_warning_) return;
  next_warning_ = now + kWarningInterval;
  if (!empty_ && !cutter_.saw_keyframe() && !only_sound) warnings_.emplace_back(kNoKeyframe);
}

// Again each time that it has doubled.
void Ingest::warn_of_forgiven_lag() {
  const Duration forgiven = dater_.forgiven_lag();
  if (forgiven < kUnplayableLag) forgiven_reported_ = 0s;
  if (forgiven < std::max(kNoticeableLostTime, 2 * forgiven_reported_)) return;
  forgiven_reported_ = forgiven;
  warnings_.push_back(
      fmt::format("the encoder's timestamps have fallen {:.1f} s behind the clock. Its video is played as "
                  "live, but is that much "
                  "older if it queues in the encoder or in a gateway: check their load",
                  to_seconds(forgiven)));
}

void Ingest::warn_of_losses(Instant now) {
  if ((!gap_ && framer_.junk_bytes() == junk_reported_) || (now < next_loss_warning_ && !ended_)) return;
  next_loss_warning_ = now + kWarningInterval;
  if (std::exchange(gap_, false)) warnings_.emplace_back(kGap);
  if (const auto junk = framer_.junk_bytes() - std::exchange(junk_reported_, framer_.junk_bytes())) {
    warnings_.push_back(fmt::format("left out {} bytes of input that belonged to no TS packet", junk));
  }
}

}  // namespace mixcast
