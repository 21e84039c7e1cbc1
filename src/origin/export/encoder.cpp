#include "origin/export/encoder.h"

#include <csignal>
#include <sstream>

#include "media/pes_writer.h"
#include "media/table_writer.h"
#include "origin/export/complaints.h"
#include "origin/export/draft_file.h"
#include "platform/os/pipe.h"

namespace mixcast {
namespace {

constexpr int kPid = 0x100;

Result<Child> start_ffmpeg(const std::string& flags, const Fd& input, const Fd& output, const Fd& log) {
  Command command{.input = input.get(), .output = output.get(), .errors = log.get()};
  // Without showall, it drops the pictures of intra refresh until one sweep is complete.
  std::istringstream words{
      "ffmpeg -nostdin -loglevel level+error -copyts -flags2 +showall -f mpegts -i pipe:0 " + flags +
      " pipe:1"};
  for (std::string word; words >> word;) command.words.push_back(word);
  return Child::start(command);
}

Result<> wait_for(Child& ffmpeg, const Fd& log) {
  const bool exited_well = ffmpeg.wait().ok();
  const Complaints complaints{text_of(log)};
  if (exited_well && !complaints.tell_of_io_error()) return {};
  return fail("FFmpeg has failed: {}", complaints.reason());
}

Bytes tables_for(ElementaryStream stream) {
  stream.pid = kPid;
  const ProgramMap program{1, kPid + 1, kPid, {stream}};
  std::array<int, 2> counters{};
  Bytes tables = section_packets(kPatPid, pat_section(1, 0, {&program, 1}), counters[0]);
  std::ranges::copy(section_packets(program.pmt_pid, pmt_section(program, 0), counters[1]),
                    std::back_inserter(tables));
  return tables;
}

Bytes packets_of(const Splitter::Unit& unit, std::int64_t origin, int& counter) {
  const bool is_picture = unit.stream().kind() == ElementaryStream::Kind::kVideo;
  PesPacket pes{
      is_picture ? PesPacket::kVideoStream : unit.pes_stream, {.flagged = unit.keyframe}, unit.bytes};
  if (unit.stamped || !is_picture)
    pes.label.stamps = {unit.shown_at() - origin, unit.dts + unit.shift - origin};
  Bytes packets;
  append_pes(packets, kPid, counter, pes);
  return packets;
}

}  // namespace

Result<std::unique_ptr<Encoder>> Encoder::start(const Splitter::Unit& first, const std::string& flags,
                                                const Path& neighbor) {
  std::signal(SIGPIPE, SIG_IGN);
  auto output = scratch_file_beside(neighbor);
  auto log = scratch_file_beside(neighbor);
  if (!output || !log) return fail("{}", output ? log.error() : output.error());
  Pipe input = Pipe::open();
  return start_ffmpeg(flags + " -mpegts_copyts 1 -avoid_negative_ts disabled -f mpegts", input.reading,
                      *output, *log)
      .map([&](Child ffmpeg) {
        write_all(input.writing.get(), tables_for(first.stream()));
        return std::make_unique<Encoder>(std::move(ffmpeg), std::move(input.writing), std::move(*output),
                                         std::move(*log), first.shown_at() - kFirstTime);
      });
}

// If FFmpeg has gone, finish() tells why.
void Encoder::add(const Splitter::Unit& unit) {
  write_all(input_.get(), packets_of(unit, origin_, counter_));
}

Result<> Encoder::finish(const Sink& visit) {
  input_ = {};
  Result<> outcome = wait_for(ffmpeg_, log_);
  StreamReader reader;
  std::int64_t time = kFirstTime;
  const auto pass_on = [&](std::vector<AccessUnit> units) {
    for (AccessUnit& unit : units) {
      time += ticks_between(time, unit.pts);
      unit.pts = origin_ + time;
      if (const ElementaryStream* stream = reader.tables().find(unit.pid); stream != nullptr && outcome)
        outcome = visit(unit, stream->type);
    }
  };
  Bytes block(1024 * kTsPacketBytes);
  ssize_t size = 0;
  for (off_t at = 0; (size = ::pread(output_.get(), block.data(), block.size(), at)) > 0; at += size) {
    for (const TsPacket packet : ts_packets(ByteView{block}.first(size)))
      pass_on(std::move(reader.add(packet).finished));
  }
  if (size < 0) return fail_errno("cannot read what FFmpeg has written");
  pass_on(reader.flush());
  return outcome;
}

std::optional<std::string> Encoder::complaint() const {
  const Complaints complaints{text_of(log_)};
  return complaints.own.empty() ? std::nullopt : std::optional{complaints.own.front()};
}

Result<PictureShape> shape_of(const Splitter::Unit& keyframe, const Path& neighbor) {
  auto input = scratch_file_beside(neighbor);
  auto log = scratch_file_beside(neighbor);
  if (!input || !log) return fail("{}", input ? log.error() : input.error());
  int counter = 0;
  if (!write_all(input->get(), tables_for(keyframe.stream())) ||
      !write_all(input->get(), packets_of(keyframe, keyframe.shown_at() - Encoder::kFirstTime, counter)) ||
      ::lseek(input->get(), 0, SEEK_SET) != 0)
    return fail_errno("cannot write {}", neighbor.string());
  return start_ffmpeg("-c copy -f framecrc", *input, *log, *log)
      .and_then([&](Child ffmpeg) { return wait_for(ffmpeg, *log); })
      .and_then([&]() -> Result<PictureShape> {
        const std::string said = text_of(*log);
        std::istringstream head{said.substr(std::min(said.find("#dimensions"), said.size()))};
        PictureShape shape;
        std::string word;
        char sign = 0;
        head >> word >> word >> shape.width >> sign >> shape.height;
        head >> word >> word >> shape.pixel_width >> sign >> shape.pixel_height;
        if (!head || shape.height == 0) return fail("FFmpeg cannot tell the picture's size");
        return shape;
      });
}

}  // namespace mixcast
