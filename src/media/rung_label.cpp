#include "media/rung_label.h"

#include <fmt/format.h>

#include <set>
#include <sstream>

#include "base/ladder.h"

namespace mixcast {
namespace {

constexpr std::uint8_t kTag = 0xe4;

std::string_view magic_of(Rungs rungs) {
  return std::array{"mxrg", "mxrn", "mxrc"}[static_cast<std::size_t>(rungs)];
}

std::vector<std::string> names_in(ByteView descriptors, std::string_view magic) {
  for (ByteView rest = descriptors; rest.size() >= 2 && rest.size() >= 2U + rest[1];
       rest = rest.subspan(2 + rest[1])) {
    const std::string text{rest.begin() + 2, rest.begin() + 2 + rest[1]};
    if (rest[0] != kTag || !text.starts_with(magic)) continue;
    std::vector<std::string> names;
    std::istringstream words{text.substr(magic.size())};
    for (std::string name; words >> name;) names.push_back(name);
    return names;
  }
  return {};
}

std::vector<std::string> names_of(Rungs rungs, std::span<const ElementaryStream> videos) {
  for (const ElementaryStream& video : videos) {
    std::vector<std::string> names = names_in(video.descriptors, magic_of(rungs));
    // An encoder may send anything, and names become folders and URLs.
    const std::set<std::string_view> distinct{names.begin(), names.end()};
    if (names.size() == videos.size() && distinct.size() == names.size() &&
        !distinct.contains(kAudioRungName) && std::ranges::all_of(names, is_rung_name))
      return names;
  }
  return {};
}

}  // namespace

Bytes rung_label(std::span<const std::string> names, Rungs rungs) {
  const std::string text = fmt::format("..{}{}", magic_of(rungs), fmt::join(names, " "));
  Bytes label{text.begin(), text.end()};
  label[0] = kTag;
  label[1] = static_cast<std::uint8_t>(label.size() - 2);
  return label;
}

std::vector<std::string> labelled_rungs(std::span<const ElementaryStream> videos) {
  for (const Rungs rungs : {Rungs::kTranscoded, Rungs::kReceived, Rungs::kCarried}) {
    if (std::vector<std::string> names = names_of(rungs, videos); !names.empty()) return names;
  }
  return {};
}

bool is_labelled_as(Rungs rungs, std::span<const ElementaryStream> videos) {
  // Older archives have a packager's rungs under the transcoder's label. But that never labels its source.
  const bool is_old =
      !videos.empty() && !names_in(videos[0].descriptors, magic_of(Rungs::kTranscoded)).empty();
  if (is_old) return rungs == Rungs::kReceived && !names_of(Rungs::kTranscoded, videos).empty();
  return !names_of(rungs, videos).empty();
}

}  // namespace mixcast
