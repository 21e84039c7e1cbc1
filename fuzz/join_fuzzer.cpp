// Two inputs of any bytes are indexed, tied and stitched.

#include "origin/join/resume.h"
#include "origin/join/stitcher.h"
#include "origin/join/tie.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::size_t quarter = size / kTsPacketBytes / 4 * kTsPacketBytes;
  const ByteView one{data, 2 * quarter};
  const ByteView other{data + 2 * quarter, 2 * quarter};
  const Segment all{.media{data, data + 4 * quarter}};
  const auto part = [&](std::size_t index) { return Clip{.offset = index * quarter, .size = quarter}; };
  const auto read = [&](const Clip& clip) { return cut_out(all, clip); };
  joiner::Stitcher stitcher{joiner::Stamps::kContinued, read, [](const Segment&) { return Result<>{}; }};
  Clip joined = part(3);
  joined.seam = std::make_shared<Seam>(Seam{{part(0)}, {part(1)}, {part(2)}, {part(3)}, 90});
  for (const Clip& clip : {part(0), joined}) std::ignore = stitcher.add(clip, read(clip));

  const auto pictures_of = [](ByteView media) {
    joiner::PictureIndex index;
    index.add(media, {});
    return index.pictures();
  };
  const auto theirs = pictures_of(one);
  const auto ours = pictures_of(other);
  if (theirs.empty() || ours.empty()) return 0;
  std::ignore =
      joiner::find_tie({joiner::shots_of(theirs).back(), theirs}, {joiner::shots_of(ours).back(), ours});
  const std::size_t last = theirs.back().video_begin;
  std::ignore = joiner::resume({one.first(last), one.subspan(last)}, other, ours.back().video_begin, {}, 0);
  return 0;
}
