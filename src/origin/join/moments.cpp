#include "origin/join/moments.h"

namespace mixcast::joiner {
namespace {

// What speaks for one version of a moment.
struct Merits {
  Version version;
  bool closed = false;    // Its take has a later picture, so this one has come to its end.
  bool leads_on = false;  // That picture is the scene's next, so no gap can have torn this one.
  bool patched = false;   // It has the bytes of two takes.

  Merits(const Version& each, const Moment* next)
      : version(each),
        closed(each.picture != &each.take().pictures.back()),
        leads_on(closed && next != nullptr &&
                 std::ranges::count(next->versions, each.picture + 1, &Version::picture) > 0),
        patched(each.picture->begin < each.take().begin()) {}

  [[nodiscard]] const Picture& picture() const { return *version.picture; }
  [[nodiscard]] std::int64_t size() const { return picture().end - picture().video_begin; }

  [[nodiscard]] bool beats(const Merits& other) const {
    const bool comparable = picture().digest != 0 && other.picture().digest != 0;
    // A muxer whose audio lags has more bytes after its last picture, and yet may have less audio.
    const auto end = picture().audio_end;
    const auto other_end = other.picture().audio_end;
    if (comparable && picture().digest == other.picture().digest && !closed && !other.closed && end &&
        other_end && std::abs(*end - *other_end) > 2 * kRounding)
      return *end > *other_end;
    const bool is_at_gap = picture().damaged || other.picture().damaged || (!leads_on && !other.leads_on);
    if (comparable && is_at_gap && picture().digest != other.picture().digest &&
        picture().ending != other.picture().ending &&
        std::max(picture().ending, other.picture().ending) > Picture::Ending::kUnseen)
      return picture().ending > other.picture().ending;
    // A loss may happen to leave as many packets behind a picture as belong there.
    const bool is_cleaner = (other.picture().lost_packets && !picture().lost_packets) ||
                            (other.picture().lacks_audio && !picture().lacks_audio);
    const bool same = comparable && !is_cleaner && picture().digest == other.picture().digest &&
                      picture().audio == other.picture().audio && size() == other.size();
    return !(same && !other.leads_on) && score(comparable) > other.score(comparable);
  }

  [[nodiscard]] std::array<std::int64_t, 7> score(bool comparable) const {
    const bool whole = closed && !picture().damaged;
    return {leads_on && whole,
            leads_on && !patched,
            whole,
            comparable ? picture().coded_bytes : 0,
            picture().resumes_at ? 0 : 1,
            leads_on && !picture().lacks_audio,
            leads_on ? 0 : size()};
  }
};

void choose(Moment& moment, const Moment* next) {
  std::ranges::stable_sort(moment.versions, std::greater{}, &Version::rank);
  for (Version& version : std::span{moment.versions}.subspan(1)) {
    Version& best = moment.versions.front();
    if (version.strip->proof == best.strip->proof && Merits{version, next}.beats({best, next}))
      std::swap(version, best);
  }
  if (next == nullptr) return;
  const auto allows = [&](const Version& each) {
    return next->time - moment.time <= each.strip->longest_step;
  };
  moment.goes_on =
      std::ranges::any_of(moment.versions, allows) || std::ranges::any_of(next->versions, allows);
}

}  // namespace

SegmentId Version::rank() const {
  const Piece& first = piece();
  return first.log->published() ? first.clip.segment : -static_cast<SegmentId>(first.log->stretch);
}

std::vector<Moment> moments_of(std::span<Strip* const> strips) {
  const auto time_of = [](const Version& version) { return version.picture->dts + version.strip->shift; };
  std::vector<Version> versions;
  for (const Strip* strip : strips) {
    for (const Picture& picture : strip->shot) versions.push_back({strip, &picture});
  }
  std::ranges::stable_sort(versions, {}, time_of);
  std::vector<Moment> moments;
  for (const Version& version : versions) {
    // A chain of ties adds up their roundings.
    if (moments.empty() || time_of(version) - moments.back().time > 2 * kRounding ||
        std::ranges::count(moments.back().versions, version.strip, &Version::strip) > 0)
      moments.push_back({time_of(version)});
    moments.back().versions.push_back(version);
  }
  for (Moment& moment : moments) choose(moment, &moment == &moments.back() ? nullptr : &moment + 1);
  return moments;
}

}  // namespace mixcast::joiner
