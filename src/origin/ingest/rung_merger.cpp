#include "origin/ingest/rung_merger.h"

#include <bitstream/mpeg/ts.h>

#include "media/input_plan.h"
#include "media/pes_writer.h"
#include "media/rung_label.h"
#include "media/table_writer.h"

namespace mixcast::ingest {
namespace {

using Kind = ElementaryStream::Kind;

// The demuxer, the parser, the decoder, the encoder and our reader each keep a frame, and B-frames add two.
constexpr int kFramesInTranscoder = 7;
constexpr Duration kTimeToTranscode = 250ms;
constexpr int kRecentPictures = 64;
// Births follow the hold, so a change of it is a glitch.
constexpr Duration kLeastChange = 100ms;
constexpr int kProbationKeyframes = 10;
constexpr int kFirstRungPid = 0x1e00;
constexpr std::size_t kMostWaitingPictures = 4096;
constexpr std::size_t kMostPassedPackets = (16 << 20) / kTsPacketBytes;

void append(Bytes& out, ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

Bytes& newest(RungMerger::Work& work) {
  return work.successors.empty() ? work.packets : work.successors.back();
}

auto is_keyframe_at(std::int64_t pts) {
  return [pts](const AccessUnit& each) { return each.keyframe && each.pts == pts; };
}

std::optional<std::int64_t> pcr_of(ByteView packet) {
  const std::uint8_t* ts = packet.data();
  if (!ts_has_adaptation(ts) || ts_get_adaptation(ts) < 7 || !tsaf_has_pcr(ts)) return std::nullopt;
  return tsaf_get_pcr(ts);
}

}  // namespace

RungMerger::Work RungMerger::add_source(Instant now, ByteView packets) {
  Work work;
  const Duration hold =
      std::min<Duration>(kTimeToTranscode + kFramesInTranscoder * frame_time_, kLongestTranscoding);
  if (pictures_ < kFramesInTranscoder || abs(hold - hold_) > kLeastChange) hold_ = hold;
  for (const TsPacket packet : ts_packets(packets)) {
    const PacketReading& reading = source_.add(packet);
    if (reading.tables_changed) follow_tables();
    held_.push_back(
        {.arrived = now, .due = now + hold_, .is_replaced = reading.is_table && layout_, .layout = layout_});
    copy_bytes(packet.bytes(), held_.back().bytes);
    for (const AccessUnit& picture : reading.judged) note_picture(picture, work);
  }
  add_work(source_.packets(), work);
  return work;
}

std::optional<std::string> RungMerger::refusal() const {
  if (source_.tables().programs().size() > 1)
    return "the input has several programs. Choose one with --program";
  if (source_.tables().videos().size() > 1) return "the input has several video tracks. Send only one";
  const ElementaryStream* video = source_.tables().first(Kind::kVideo);
  if (video == nullptr || video->syntax() == ElementaryStream::Syntax::kH264) return std::nullopt;
  return fmt::format("the video is {}, and a ladder has one codec. Set the encoder to H.264", video->codec());
}

void RungMerger::follow_tables() {
  const ProgramTables& tables = source_.tables();
  layout_.reset();
  if (refusal()) return worked_.reset();
  if (tables.first(Kind::kVideo) == nullptr) return;
  std::vector<ProgramMap> programs{tables.main()};
  int pid = kFirstRungPid;
  const auto free_pid = [&] {
    while (tables.find(pid) != nullptr || pid == programs[0].pmt_pid || pid == programs[0].pcr_pid) ++pid;
    return pid++;
  };
  Layout layout{.sections = {{kPatPid, {}}, {programs[0].pmt_pid, programs[0].section}}};
  ++version_;
  while (programs.size() <= rungs_.size()) {
    const int video = layout.video_pids.emplace_back(free_pid());
    ProgramMap rung{programs.back().number % 0xffff + 1,
                    free_pid(),
                    video,
                    {{.pid = video, .type = 0x1b, .descriptors = rung_label(names_)}}};
    std::ranges::copy_if(tables.streams(), std::back_inserter(rung.streams),
                         [](const ElementaryStream& each) { return each.kind() != Kind::kVideo; });
    layout.sections.emplace_back(rung.pmt_pid, pmt_section(rung, version_));
    programs.push_back(std::move(rung));
  }
  layout.sections[0].second = pat_section(tables.transport_stream_id().value_or(1), version_, programs);
  layout_ = std::make_shared<const Layout>(std::move(layout));
  // The tables that have just come were not yet known to be replaced.
  for (Held& held : held_ | std::views::reverse) {
    if (held.picture) break;
    held.is_replaced = tables.is_table(TsPacket{held.bytes});
  }
}

void RungMerger::note_picture(const AccessUnit& picture, Work& work) {
  const PacketIndex place = picture.pes_packet() - (source_.packets() - std::ssize(held_));
  if (!layout_ || picture.pid != source_.video_pid() || place < 0 || held_[place].picture) return;
  held_[place].picture = {picture.pts, picture.dts, picture.keyframe};
  held_[place].layout = layout_;
  const Duration step{(picture.time - std::exchange(last_time_, picture.time)) * 1'000'000 /
                      kTsTicksPerSecond};
  if (pictures_ > 0 && step > 0s && step <= 200ms) frame_time_ += (step - frame_time_) / pictures_;
  pictures_ = std::min(pictures_ + 1, kRecentPictures);
  const bool breaks = picture.jumps || picture.pid != worked_pid_;
  if (breaks && !picture.keyframe) worked_.reset();
  if (!picture.keyframe) return;
  const auto format = source_.parameter_sets(picture.pid)->format();
  const std::pair size = format ? std::pair{format->width, format->height} : size_;
  if (std::exchange(size_, size) == size && worked_ && !breaks) return;

  if (worked_) {
    add_work(picture.pes_packet(), work);
    work.successors.emplace_back();
  } else {
    end_transcoded(false);
    work = {.begins_anew = true};
  }
  worked_ = picture.pes_packet();
  worked_pid_ = picture.pid;
  held_[place].picture = {picture.pts, picture.dts, true, true};
  append(newest(work), tables_of_work());
}

Bytes RungMerger::tables_of_work() const {
  ProgramMap program{
      1, source_.tables().main().pmt_pid, worked_pid_, {*source_.tables().first(Kind::kVideo)}};
  int counter = 0;
  Bytes tables = section_packets(kPatPid, pat_section(1, 0, {&program, 1}), counter);
  append(tables, section_packets(program.pmt_pid, pmt_section(program, 0), counter));
  return tables;
}

void RungMerger::add_work(PacketIndex end, Work& work) {
  for (; worked_ && *worked_ < end; ++*worked_) {
    const Held& held = held_[held_.size() - (source_.packets() - *worked_)];
    if (TsPacket{held.bytes}.pid() == worked_pid_) append(newest(work), held.bytes);
  }
}

void RungMerger::add_transcoded(ByteView packets) {
  for (const TsPacket packet : ts_packets(packets))
    take_transcoded(std::move(transcoded_.add(packet).finished));
}

void RungMerger::switch_transcoder() {
  take_transcoded(transcoded_.flush());
  transcoded_ = {};
}

void RungMerger::end_transcoded(bool whole) {
  if (whole) take_transcoded(transcoded_.flush());
  transcoded_ = {};
  resuming_.clear();
  lapses_ = 0;
  worked_.reset();
}

std::optional<RungMerger::Resumption> RungMerger::resume() {
  const auto needs_another = [](const Held& each) { return each.picture && each.picture->is_first; };
  const std::vector<Held> passed = std::exchange(passed_, {});
  const std::optional<Picture> keyframe = passed.empty() ? std::nullopt : passed.front().picture;
  if (!keyframe || !layout_ || !worked_ || !is_on_air() || std::ranges::any_of(held_, needs_another))
    return std::nullopt;
  transcoded_ = {};
  lapses_ = 0;
  Resumption resumption{tables_of_work()};
  for (const Held& each : passed) append(resumption.packets, each.bytes);
  for (const Held& each : held_) {
    if (TsPacket{each.bytes}.pid() == worked_pid_) append(resumption.packets, each.bytes);
  }
  for (std::size_t rung = 0; rung < rungs_.size(); ++rung) {
    const std::int64_t ticks = ticks_between(keyframe->pts, delivered_[rung]);
    resumption.delivered.push_back(Duration{1s} * ticks / kTsTicksPerSecond + 1ms);
    resuming_.insert(rung);
  }
  return resumption;
}

void RungMerger::remember(const Held& passed) {
  if (TsPacket{passed.bytes}.pid() != worked_pid_) return;
  const bool is_keyframe = passed.picture && passed.picture->keyframe;
  if (is_keyframe || passed_.size() == kMostPassedPackets) passed_.clear();
  if (is_keyframe || !passed_.empty()) passed_.push_back(passed);
}

void RungMerger::take_transcoded(std::vector<AccessUnit> pictures) {
  if (pictures.empty()) return;
  std::vector<ElementaryStream> tracks = transcoded_.tables().streams();
  std::erase_if(tracks, [](const ElementaryStream& each) { return each.kind() != Kind::kVideo; });
  for (AccessUnit& picture : pictures) {
    const std::size_t rung = std::ranges::find(tracks, picture.pid, &ElementaryStream::pid) - tracks.begin();
    if (rung >= rungs_.size()) continue;
    delivered_[rung] = picture.pts;
    const auto is_its_keyframe = [&](const Held& each) {
      return each.picture && each.picture->keyframe && each.picture->pts == picture.pts;
    };
    if (resuming_.erase(rung) > 0) picture.keyframe = std::ranges::any_of(held_, is_its_keyframe);
    rungs_[rung].push_back(std::move(picture));
    if (rungs_[rung].size() <= kMostWaitingPictures) continue;
    rungs_[rung].clear();
    missed_ = std::max(missed_.value_or(1), 1);
  }
}

Instant RungMerger::next_wakeup() const {
  if (held_.empty()) return kNever;
  const Held& first = held_.front();
  if (!first.picture || !first.picture->keyframe || !worked_ || rungs_have_keyframe(first.picture->pts))
    return first.due;
  return std::clamp<Instant>(keyframe_is_transcoded_by(), first.due, first.arrived + kLongestTranscoding);
}

Instant RungMerger::keyframe_is_transcoded_by() const {
  int following = -1;
  for (const Held& held : held_) {
    if (held.picture && ++following == kFramesInTranscoder) return held.arrived + kTimeToTranscode;
  }
  return kNever;
}

Bytes RungMerger::poll(Instant now) {
  Bytes out;
  for (; !held_.empty() && next_wakeup() <= now; held_.pop_front()) {
    const Held& held = held_.front();
    remember(held);
    if (const auto pcr = pcr_of(held.bytes)) pcr_ = pcr;
    // No packet may overtake the tables that name it.
    if (!held.is_replaced && !held.picture && held.layout && written_layout_ &&
        held.layout != written_layout_)
      write_tables(held.layout, out);
    if (held.is_replaced)
      tables_due_ = true;
    else if (held.picture)
      write_picture(held, *held.picture, out);
    else
      append(out, held.bytes);
  }
  return out;
}

Bytes RungMerger::finish() {
  Bytes out;
  if (layout_) write_owed_keyframe(*layout_, out);
  if (layout_ && !rungs_[0].empty()) write_rungs(rungs_[0].back().pts + 1, false, *layout_, out);
  return out;
}

void RungMerger::write_tables(const std::shared_ptr<const Layout>& layout, Bytes& out) {
  for (const auto& [pid, section] : layout->sections)
    append(out, section_packets(pid, section, counters_[pid]));
  written_layout_ = layout;
}

// The rungs' keyframes follow the first packet of the source's, and all their earlier pictures precede its
// tables.
void RungMerger::write_picture(const Held& first, const Picture& picture, Bytes& out) {
  // Half a frame, since timestamps may be rounded.
  const std::int64_t slack = frame_time_ * kTsTicksPerSecond / 2s;
  const std::int64_t until = picture.keyframe ? picture.pts : picture.dts + reordering_ + slack;
  if (is_on_air()) write_owed_keyframe(*first.layout, out);
  if (is_on_air() && owed_ && first.arrived > owed_->waited_until) count_keyframe(false);
  write_rungs(picture.is_first ? std::nullopt : std::optional{until}, false, *first.layout, out);
  if (std::exchange(tables_due_, false) || picture.keyframe) write_tables(first.layout, out);
  append(out, first.bytes);
  if (!picture.keyframe) return;
  judge_keyframe(first, picture);
  reordering_ = ticks_between(picture.dts, picture.pts);
  if (owed_) return;
  drop_before_keyframe(picture.pts);
  write_rungs(picture.pts + 1, true, *first.layout, out);
}

void RungMerger::judge_keyframe(const Held& first, const Picture& picture) {
  const bool was_whole = !std::exchange(owed_, std::nullopt) && is_on_air();
  const bool in_time = rungs_have_keyframe(picture.pts);
  if (!in_time && was_whole && worked_ && !picture.is_first)
    owed_ = {picture.pts, first.arrived + kLongestTranscoding};
  if (!owed_ || keyframe_is_transcoded_by() <= owed_->waited_until) count_keyframe(in_time);
}

void RungMerger::count_keyframe(bool in_time) {
  if (is_on_air() && !in_time && worked_) ++lapses_;
  missed_ = in_time ? 0 : missed_.value_or(0) + 1;
  probation_ = !in_time && lapses_ > 1 ? kProbationKeyframes : std::max(probation_ - 1, 0);
}

void RungMerger::write_owed_keyframe(const Layout& layout, Bytes& out) {
  if (!owed_ || !rungs_have_keyframe(owed_->pts)) return;
  missed_ = probation_ = 0;
  write_rungs(owed_->pts + 1, true, layout, out);
  owed_.reset();
}

void RungMerger::write_rungs(std::optional<std::int64_t> until, bool with_keyframe, const Layout& layout,
                             Bytes& out) {
  for (std::size_t rung = 0; is_on_air() && rung < rungs_.size(); ++rung) {
    const int pid = layout.video_pids[rung];
    for (std::deque<AccessUnit>& waiting = rungs_[rung]; !waiting.empty(); waiting.pop_front()) {
      const AccessUnit& picture = waiting.front();
      if ((until && ticks_between(picture.pts, *until) <= 0) || (picture.keyframe && !with_keyframe)) break;
      // With the source's delay for B-frames, the DTS goes on evenly through a switch.
      const PesBuffer::Stamps stamps{picture.pts, picture.pts - reordering_};
      append_pes(out, pid, counters_[pid],
                 {PesPacket::kVideoStream, {stamps, picture.keyframe}, picture.bytes, pcr_});
    }
  }
}

bool RungMerger::rungs_have_keyframe(std::int64_t pts) const {
  return std::ranges::all_of(
      rungs_, [&](const auto& waiting) { return std::ranges::any_of(waiting, is_keyframe_at(pts)); });
}

void RungMerger::drop_before_keyframe(std::int64_t pts) {
  for (std::deque<AccessUnit>& waiting : rungs_) {
    const auto found = std::ranges::find_if(waiting, is_keyframe_at(pts));
    if (found != waiting.end()) waiting.erase(waiting.begin(), found);
    while (!waiting.empty() && ticks_between(waiting.front().pts, pts) > 0) waiting.pop_front();
  }
}

}  // namespace mixcast::ingest
