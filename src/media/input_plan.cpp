#include "media/input_plan.h"

#include <charconv>

namespace mixcast {
namespace {

// 0 if it is none.
int number_in(std::string_view text) {
  int number = 0;
  const char* end = text.data() + text.size();
  return std::from_chars(text.data(), end, number).ptr == end ? number : 0;
}

}  // namespace

Result<Rendition> Rendition::parse(const std::string& text) {
  const std::size_t colon = text.find(':');
  if (colon == std::string::npos) return fail("'{}' is not HEIGHT:KBPS, like 480:1000", text);
  const Rendition rendition{number_in(text.substr(0, colon)), number_in(text.substr(colon + 1))};
  if (rendition.height < 64 || rendition.height > 2160 || rendition.height % 2 != 0)
    return fail("in '{}', the height must be an even number from 64 to 2160", text);
  if (rendition.kbps < 30 || rendition.kbps > 50'000)
    return fail("in '{}', the bitrate must be a number of kbit/s from 30 to 50000", text);
  return rendition;
}

std::vector<std::string> InputPlan::default_rung_names() const {
  std::vector<std::string> names{"source"};
  for (const Rendition& each : renditions) names.push_back(fmt::format("{}p", each.height));
  return names;
}

std::vector<std::string> InputPlan::to_words() const {
  std::vector<std::string> words;
  for (const int number : programs) words.insert(words.end(), {"program", std::to_string(number)});
  for (const auto [height, kbps] : renditions)
    words.insert(words.end(), {"transcode", fmt::format("{}:{}", height, kbps)});
  for (const std::string& code : languages) words.insert(words.end(), {"language", code});
  for (const std::string& name : rung_names) words.insert(words.end(), {"rung", name});
  if (marks_connections) words.emplace_back("marks");
  if (!log_folder.empty()) words.insert(words.end(), {"log", log_folder});
  return words;
}

Result<InputPlan> InputPlan::take_from(std::vector<std::string>& words) {
  InputPlan plan;
  for (; words.size() >= 2 && words[0] == "program"; words.erase(words.begin(), words.begin() + 2))
    plan.programs.push_back(number_in(words[1]));
  for (; words.size() >= 2 && words[0] == "transcode"; words.erase(words.begin(), words.begin() + 2)) {
    const auto rendition = Rendition::parse(words[1]);
    if (!rendition) return fail("{}", rendition.error());
    plan.renditions.push_back(*rendition);
  }
  for (; words.size() >= 2 && words[0] == "language"; words.erase(words.begin(), words.begin() + 2))
    plan.languages.push_back(words[1]);
  for (; words.size() >= 2 && words[0] == "rung"; words.erase(words.begin(), words.begin() + 2))
    plan.rung_names.push_back(words[1]);
  for (; !words.empty() && words[0] == "marks"; words.erase(words.begin())) plan.marks_connections = true;
  for (; words.size() >= 2 && words[0] == "log"; words.erase(words.begin(), words.begin() + 2))
    plan.log_folder = words[1];
  return plan;
}

}  // namespace mixcast
