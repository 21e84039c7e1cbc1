#include "origin/export/remade.h"

#include "origin/export/draft_file.h"
#include "platform/os/pipe.h"

namespace mixcast {
namespace {

// The best of those formats, and at least stereo at 48 kHz, since the headers of HE-AAC tell half of both.
std::string flags_for(const std::set<SoundFormat>& formats) {
  int rate = 48'000;
  int most = 0;
  for (const SoundFormat& format : formats) {
    rate = std::max(rate, format.sample_rate);
    most = std::max(most, format.channels);
  }
  const int channels = most <= 2 ? 2 : most <= 6 ? 6 : 8;
  // Browsers know no other layouts. A single format may have more channels than its headers tell.
  const char* layouts = formats.size() == 1 ? "stereo|5.1|7.1"
                        : channels == 2     ? "stereo"
                        : channels == 6     ? "5.1"
                                            : "7.1";
  return fmt::format("-af aresample={}:async=1:min_hard_comp=0.04,aformat=channel_layouts={} -c:a aac {}",
                     rate, layouts, most == 0 ? "" : fmt::format("-b:a {}k", 96 * channels));
}

std::string flags_for(const Remake& remake, const Splitter::Unit& first) {
  const std::int64_t origin = first.shown_at() - Encoder::kFirstTime;
  return fmt::format(
      "-vf trim=start_pts={}:end_pts={},yadif=deint=interlaced,{} {} -force_key_frames source -forced-idr 1 "
      "-fps_mode passthrough -enc_time_base 1/90000",
      remake.from - origin, remake.until - origin, remake.filters, remake.encoder);
}

}  // namespace

Result<> Remade::keep(const AccessUnit& unit, int stream_type, Frames& frames) {
  if (!file_) {
    auto file = scratch_file_beside(neighbor_);
    if (!file) return fail("{}", file.error());
    file_ = std::move(*file);
  }
  if (::lseek(file_.get(), size_, SEEK_SET) < 0 || !write_all(file_.get(), unit.bytes))
    return fail_errno("cannot write {}", neighbor_.string());
  frames.push_back(
      {unit.pts, unit.pts, unit.duration, 0, {}, stream_type, unit.keyframe, size_, unit.bytes.size()});
  size_ += std::ssize(unit.bytes);
  return {};
}

Result<Remade::Frames> Remade::make_pictures(std::span<const Remake> remakes,
                                             std::span<const PictureGroup> groups, const Reader& read) {
  std::multimap<std::size_t, const Remake*> by_input;
  std::map<const Remake*, std::size_t> owed;
  for (const Remake& remake : remakes) {
    for (const std::size_t input : remake.inputs) {
      by_input.emplace(input, &remake);
      owed[&remake] += groups[input].times.size();
    }
  }
  Frames frames;
  std::map<const Remake*, std::unique_ptr<Encoder>> running;
  const auto finish = [&](const Remake* remake) {
    Bytes declared = remake->declared;
    return running.extract(remake).mapped()->finish([&](AccessUnit picture, int type) {
      // Behind the delimiter.
      const auto at =
          static_cast<std::ptrdiff_t>(find_start_code(picture.bytes, kStartCodeBytes).value_or(1));
      picture.bytes.insert(picture.bytes.begin() + at - 1, declared.begin(), declared.end());
      declared.clear();
      return keep(picture, type, frames).map([&] { frames.back().group = *remake->inputs.begin(); });
    });
  };
  const Result<> outcome = read([&](const Splitter::Unit& unit) -> Result<> {
    const auto [first, end] = by_input.equal_range(unit.group.value_or(SIZE_MAX));
    for (const auto& [input, remake] : std::ranges::subrange(first, end)) {
      if (!running.contains(remake)) {
        auto encoder = Encoder::start(unit, flags_for(*remake, unit), neighbor_);
        if (!encoder) return fail("{}", encoder.error());
        running.emplace(remake, std::move(*encoder));
      }
      running.at(remake)->add(unit);
      if (--owed[remake] > 0) continue;
      if (auto finished = finish(remake); !finished) return finished;
      owed.erase(remake);
    }
    return owed.empty() ? fail("the rest need not be read") : Result<>{};
  });
  if (!owed.empty()) return fail("{}", outcome ? "the archive changed during the export" : outcome.error());
  std::ranges::sort(frames, {}, &Frame::pts);
  return frames;
}

Result<Remade::Frames> Remade::make_sound(std::size_t track, const std::set<SoundFormat>& formats,
                                          const Reader& read, std::optional<std::string>& complaint) {
  Frames frames;
  std::unique_ptr<Encoder> encoder;
  std::optional<SoundFormat> format;
  const auto finish = [&]() -> Result<> {
    if (!encoder) return {};
    const std::size_t before = frames.size();
    const auto take = [&](AccessUnit frame, int type) {
      // Each FFmpeg pads both ends of its sound.
      if (!frames.empty() && frame.pts < frames.back().pts + frames.back().duration / 2) return Result<>{};
      frame.keyframe = frames.size() == before;
      return keep(frame, type, frames);
    };
    return encoder->finish(take).map([&] { complaint = complaint ? complaint : encoder->complaint(); });
  };
  const auto add = [&](const Splitter::Unit& unit) -> Result<> {
    if (unit.group || unit.track != track) return {};
    // FFmpeg keeps to its input's first codec and layout of Opus, and misdates a change of the sampling rate.
    const std::optional<SoundFormat> own = sound_format(unit);
    const bool changes = own && std::exchange(format, own).value_or(*own) != own;
    if (!encoder || changes) {
      if (auto finished = finish(); !finished) return finished;
      auto next = Encoder::start(unit, flags_for(formats), neighbor_);
      if (!next) return fail("{}", next.error());
      encoder = std::move(*next);
    }
    encoder->add(unit);
    return {};
  };
  return read(add).and_then(finish).and_then([&]() -> Result<Frames> {
    if (frames.empty()) return fail("FFmpeg has decoded none of it");
    return std::move(frames);
  });
}

Result<Splitter::Unit> Remade::read(const Frame& frame, std::size_t track,
                                    const ElementaryStream& stream) const {
  Splitter::Unit unit{.group = frame.group, .track = track};
  unit.made_for = stream.type == frame.stream_type ? stream : ElementaryStream{.type = frame.stream_type};
  unit.pts = frame.pts;
  unit.dts = frame.dts;
  unit.duration = frame.duration;
  unit.keyframe = frame.keyframe;
  unit.stamped = true;
  unit.bytes.resize(frame.size);
  if (::pread(file_.get(), unit.bytes.data(), frame.size, frame.offset) != std::ssize(unit.bytes))
    return fail_errno("cannot read what was encoded anew");
  return unit;
}

std::optional<EventTime> first_undecoded(const Remake& remake, std::span<const PictureGroup> groups,
                                         const Remade::Frames& frames) {
  constexpr std::int64_t kFewFrames = kTsTicksPerSecond / 4;
  for (const std::size_t input : remake.inputs) {
    if (groups[input].has_loss) continue;
    for (const std::int64_t time : groups[input].times) {
      const auto near = std::ranges::lower_bound(frames, time - kFewFrames, {}, &Remade::Frame::pts);
      if (remake.from <= time && time < remake.until &&
          (near == frames.end() || near->pts > time + kFewFrames))
        return groups[input].born;
    }
  }
  return std::nullopt;
}

}  // namespace mixcast
