#include "origin/export/enlarger.h"

#include <sys/mman.h>

#include "media/pes_writer.h"
#include "media/table_writer.h"
#include "origin/export/open_gop.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast {
namespace {

using Unit = Splitter::Unit;
using Syntax = ElementaryStream::Syntax;

ParameterSets parameter_sets_in(const Unit& picture) {
  ParameterSets sets;
  for (const ByteView nal : parts_of(picture.bytes))
    sets.add({picture.stream().syntax() == Syntax::kHevc, nal});
  return sets;
}

std::optional<VideoFormat> format_of(const Unit& picture) {
  constexpr int kSequenceHeader = 0xb3;  // Of MPEG-2.
  if (picture.has_slice) return parameter_sets_in(picture).format();
  for (const ByteView part : parts_of(picture.bytes)) {
    if (part[0] == kSequenceHeader && part.size() > 3)
      return VideoFormat{part[1] << 4 | part[2] >> 4, (part[2] & 15) << 8 | part[3]};
  }
  return std::nullopt;
}

const char* encoder_for(Syntax syntax) {
  // With an id of their own, the new parameter sets stand beside the file's others.
  // A keyframe that is no IDR picture inherits the reference frames, and its SPS may allow only one.
  if (syntax == Syntax::kH264)
    return "libx264 -crf 16 -enc_time_base 1/90000 "
           "-x264-params sps-id=31:ref=1:bframes=0:fps=30:keyint=infinite:scenecut=0";
  if (syntax == Syntax::kHevc)
    return "libx265 -crf 16 -enc_time_base 1/90000 -x265-params log-level=none:bframes=0";
  return "mpeg2video -q:v 2 -strict experimental";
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
    const PesBuffer::Stamps stamps{each.shown_at() - origin, each.dts + each.shift - origin};
    append_pes(stream, kPid, counter, {PesPacket::kVideoStream, {stamps, each.keyframe}, each.bytes});
  }
  return stream;
}

Result<Bytes> scaled(ByteView stream, const VideoFormat& format, Syntax syntax) {
  const Fd input{memfd_create("opening", MFD_CLOEXEC)};
  const Fd output{memfd_create("enlarged", MFD_CLOEXEC)};
  if (!write_all(input.get(), stream) || lseek(input.get(), 0, SEEK_SET) != 0)
    return fail_errno("cannot hold it");
  Command command{.input = input.get(), .output = output.get()};
  // With an id of their own, the new parameter sets stand beside the file's others.
  const std::string words = fmt::format(
      "ffmpeg -nostdin -loglevel fatal -copyts -f mpegts -i pipe:0 -vf scale={}:{},"
      "setsar='if(between(sar,0.97,1.03),1,sar)' -c:v {} "
      "-fps_mode passthrough -mpegts_copyts 1 -f mpegts pipe:1",
      format.width, format.height, encoder_for(syntax));
  for (const auto word : std::views::split(words, ' ')) command.words.emplace_back(word.begin(), word.end());
  return Child::start(command).and_then([&](Child ffmpeg) -> Result<Bytes> {
    if (!ffmpeg.wait().ok()) return fail("FFmpeg has failed");
    return read_file(fmt::format("/proc/self/fd/{}", output.get()), SIZE_MAX);
  });
}

}  // namespace

bool can_be_opened(const Unit& first) {
  return first.keyframe && (first.has_slice || first.stream().codec() == "MPEG-2");
}

Result<std::vector<Unit>> enlarge(std::span<const Unit> pictures, const Unit& first, std::int64_t until) {
  const Syntax syntax = first.stream().syntax();
  const std::optional<VideoFormat> format = format_of(first);
  if (!format) return fail("the size is not known");
  // The encoder of MPEG-2 counts in frames, of which each usual rate has a whole number in 1001 s.
  const std::int64_t origin = pictures.front().shown_at() - 1001 * kTsTicksPerSecond;
  const auto stream = scaled(stream_of(pictures, origin), *format, syntax);
  if (!stream) return fail("{}", stream.error());

  std::vector<Unit> opening;
  for (AccessUnit& picture : read_units(*stream)) {
    if (picture.has_slice != first.has_slice || picture.pts + origin >= until) continue;
    Unit& unit = opening.emplace_back(first);
    unit.shift += picture.pts + origin - first.shown_at();
    unit.keyframe = picture.keyframe;
    unit.bytes = std::move(picture.bytes);
  }
  if (opening.empty()) return fail("FFmpeg has decoded none of it");
  if (begins_open_gop(first)) lead_into_open_gop(opening);
  if (syntax != Syntax::kH264) return opening;
  // Behind the delimiter.
  Bytes& bytes = opening.front().bytes;
  const Bytes declared = parameter_sets_in(first).annex_b();
  const auto at = static_cast<std::ptrdiff_t>(find_start_code(bytes, kStartCodeBytes).value_or(1)) - 1;
  bytes.insert(bytes.begin() + at, declared.begin(), declared.end());
  return opening;
}

}  // namespace mixcast
