#include "origin/export/enlarger.h"

#include <sys/mman.h>

#include "media/pes_writer.h"
#include "media/table_writer.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast {
namespace {

using Unit = Splitter::Unit;

std::int64_t shown_at(const Unit& unit) { return unit.dts + unit.shift + ticks_between(unit.dts, unit.pts); }

bool is_hevc(const Unit& picture) { return picture.stream().syntax() == ElementaryStream::Syntax::kHevc; }

ParameterSets parameter_sets_in(const Unit& picture) {
  ParameterSets sets;
  const ByteView bytes = picture.bytes;
  for (auto code = find_start_code(bytes); code;) {
    const std::size_t begin = *code + kStartCodeBytes;
    code = find_start_code(bytes, begin);
    ByteView nal = bytes.first(code.value_or(bytes.size())).subspan(begin);
    while (!nal.empty() && nal.back() == 0) nal = nal.first(nal.size() - 1);
    sets.add({is_hevc(picture), nal});
  }
  return sets;
}

// Its timestamps count from `origin`.
Bytes stream_of(std::span<const Unit> pictures, std::int64_t origin) {
  constexpr int kPid = 0x100;
  const ProgramMap program{1, kPid + 1, kPid, {{kPid, pictures.front().stream().type}}};
  int counter = 0;
  Bytes stream = section_packets(kPatPid, pat_section(1, 0, {&program, 1}), counter);
  std::ranges::copy(section_packets(program.pmt_pid, pmt_section(program, 0), counter),
                    std::back_inserter(stream));
  for (const Unit& each : pictures) {
    const PesBuffer::Stamps stamps{shown_at(each) - origin, each.dts + each.shift - origin};
    append_pes(stream, kPid, counter, {PesPacket::kVideoStream, {stamps, each.keyframe}, each.bytes});
  }
  return stream;
}

Result<Bytes> scaled(ByteView stream, const VideoFormat& format, bool hevc) {
  const Fd input{memfd_create("opening", MFD_CLOEXEC)};
  const Fd output{memfd_create("enlarged", MFD_CLOEXEC)};
  if (!write_all(input.get(), stream) || lseek(input.get(), 0, SEEK_SET) != 0)
    return fail_errno("cannot hold it");
  Command command{.input = input.get(), .output = output.get()};
  // With an id of their own, the new parameter sets stand beside the file's others.
  const std::string words = fmt::format(
      "ffmpeg -nostdin -loglevel fatal -copyts -f mpegts -i pipe:0 -vf scale={}:{},"
      "setsar='if(between(sar,0.97,1.03),1,sar)' -c:v {} -crf 16 "
      "-fps_mode passthrough -enc_time_base 1/90000 -mpegts_copyts 1 -f mpegts pipe:1",
      format.width, format.height,
      hevc ? "libx265 -x265-params log-level=none:bframes=0"
           : "libx264 -x264-params sps-id=31:bframes=0:fps=30");
  for (const auto word : std::views::split(words, ' ')) command.words.emplace_back(word.begin(), word.end());
  return Child::start(command).and_then([&](Child ffmpeg) -> Result<Bytes> {
    if (!ffmpeg.wait().ok()) return fail("FFmpeg has failed");
    return read_file(fmt::format("/proc/self/fd/{}", output.get()), SIZE_MAX);
  });
}

}  // namespace

Result<std::vector<Unit>> enlarge(std::span<const Unit> pictures, const Unit& first) {
  const ParameterSets sets = parameter_sets_in(first);
  const std::optional<VideoFormat>& format = sets.format();
  if (!format) return fail("the size is not known");
  const std::int64_t origin = pictures.front().dts + pictures.front().shift;
  const auto stream = scaled(stream_of(pictures, origin), *format, is_hevc(first));
  if (!stream) return fail("{}", stream.error());

  std::vector<Unit> opening;
  for (AccessUnit& picture : read_units(*stream)) {
    if (!picture.has_slice || picture.pts + origin >= shown_at(first)) continue;
    Unit& unit = opening.emplace_back(first);
    unit.shift += picture.pts + origin - shown_at(first);
    unit.keyframe = picture.keyframe;
    unit.bytes = std::move(picture.bytes);
  }
  if (opening.empty()) return fail("FFmpeg has decoded none of it");
  // Behind the delimiter.
  Bytes& bytes = opening.front().bytes;
  const Bytes declared = is_hevc(first) ? Bytes{} : sets.annex_b();
  const auto at = static_cast<std::ptrdiff_t>(find_start_code(bytes, kStartCodeBytes).value_or(1)) - 1;
  bytes.insert(bytes.begin() + at, declared.begin(), declared.end());
  return opening;
}

}  // namespace mixcast
