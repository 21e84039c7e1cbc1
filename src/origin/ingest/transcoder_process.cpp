#include "origin/ingest/transcoder_process.h"

#include <fcntl.h>

#include "origin/ingest/ffmpeg_command.h"

namespace mixcast::ingest {
namespace {

// Each thread of the decoder holds a frame back, and so would any probing.
constexpr const char* kInput =
    "-probesize 32 -analyzeduration 0 -fpsprobesize 0 -threads 2 -copyts -f mpegts -i pipe:0";
// `force-cfr=0`: without probing, only the timestamps tell the frame rate.
constexpr const char* kEncoder =
    "-c:v libx264 -preset veryfast -tune zerolatency -force_key_frames source -forced-idr 1 "
    "-x264-params keyint=infinite:scenecut=0:force-cfr=0:fps=30 -fps_mode passthrough -enc_time_base 1/90000 "
    "-mpegts_copyts 1 -avoid_negative_ts disabled";

Command command_for(const std::vector<Rendition>& renditions, std::span<const Duration> skips) {
  std::string graph = fmt::format("[0:v]split={}", renditions.size());
  std::string scalers;
  std::string tracks;
  for (std::size_t i = 0; i < renditions.size(); ++i) {
    const auto [height, kbps] = renditions[i];
    graph += fmt::format("[in{}]", i);
    scalers += fmt::format(";[in{}]", i);
    if (!skips.empty()) scalers += fmt::format("select='gte(t-start_t,{:.4f})',", to_seconds(skips[i]));
    scalers += fmt::format("scale=-2:'min({1},2*trunc(ih/2))',format=yuv420p[out{0}]", i, height);
    tracks += fmt::format(" -map [out{0}] -b:v:{0} {1}k -maxrate:v:{0} {1}k -bufsize:v:{0} {2}k", i, kbps,
                          kbps / 2);
  }
  Command command =
      ffmpeg({split(kInput), {"-filter_complex", graph + scalers}, split(tracks), split(kEncoder)});
  // When CPU is short, the origin must have it.
  command.words.insert(command.words.begin(), "nice");
  return command;
}

}  // namespace

Result<TranscoderProcess> TranscoderProcess::start(const std::vector<Rendition>& renditions,
                                                   std::span<const Duration> skips) {
  return start(command_for(renditions, skips));
}

Result<TranscoderProcess> TranscoderProcess::start(Command command) {
  Pipe input = Pipe::open();
  Pipe output = Pipe::open();
  Pipe log = Pipe::open();
  command.input = input.reading.get();
  command.output = output.writing.get();
  command.errors = log.writing.get();
  for (const Fd* end : {&input.writing, &output.reading, &log.reading, &log.writing})
    fcntl(end->get(), F_SETFL, O_NONBLOCK);
  return Child::start(command).map([&](Child child) {
    TranscoderProcess process;
    process.input_ = std::move(input.writing);
    process.output_ = std::move(output.reading);
    process.log_ = std::move(log.reading);
    process.child_.emplace(std::move(child));
    return process;
  });
}

void TranscoderProcess::write(Bytes packets) {
  unwritten_bytes_ += packets.size();
  if (!packets.empty()) unwritten_.push_back(std::move(packets));
}

Bytes TranscoderProcess::advance() {
  write_input();
  Bytes packets;
  std::array<std::uint8_t, 65'536> buffer{};
  ssize_t count = 0;
  while ((count = read(output_.get(), buffer.data(), buffer.size())) > 0) {
    framer_.feed({}, ByteView{buffer}.first(count));
    while (const auto framed = framer_.poll_packet())
      std::ranges::copy(framed->packet.bytes(), std::back_inserter(packets));
  }
  ended_ = count == 0;
  read_log();
  return packets;
}

std::array<pollfd, 2> TranscoderProcess::interests() const {
  return {{{output_.get(), POLLIN}, {unwritten_.empty() ? -1 : input_.get(), POLLOUT}}};
}

void TranscoderProcess::write_input() {
  while (!unwritten_.empty()) {
    Bytes& next = unwritten_.front();
    const ssize_t count = ::write(input_.get(), next.data(), next.size());
    if (count < 0) return;
    unwritten_bytes_ -= count;
    next.erase(next.begin(), next.begin() + count);
    if (next.empty()) unwritten_.pop_front();
  }
  if (closes_) input_ = {};
}

void TranscoderProcess::read_log() {
  std::string text(4096, '\0');
  text.resize(std::max<ssize_t>(read(log_.get(), text.data(), text.size()), 0));
  for (const auto line : std::views::split(text, '\n')) {
    if (!line.empty()) last_words_.assign(line.begin(), line.end());
  }
}

}  // namespace mixcast::ingest
