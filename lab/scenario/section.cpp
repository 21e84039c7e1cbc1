#include "lab/scenario/section.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace mixcast::lab {

Section::Section(const toml::table& table, std::string path, std::string& error)
    : table_(table), path_(std::move(path)), error_(error) {}

void Section::require(std::string_view key) {
  if (!has(key)) reject(key, "is missing");
}

void Section::reject(std::string_view key, std::string_view why) {
  if (error_.empty()) error_ = fmt::format("{}{} {}", path_, key, why);
}

void Section::reject_unknown_keys() {
  for (const auto& [key, value] : table_) {
    if (!known_.contains(key.str())) reject(key.str(), "is not a known key");
  }
}

void Section::read(std::string_view key, bool& value) {
  const toml::node* node = find(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return reject(key, "must be true or false");
  value = node->as_boolean()->get();
}

void Section::read(std::string_view key, std::string& value) {
  const toml::node* node = find(key);
  if (!node) return;
  if (!node->is_string()) return reject(key, "must be a string");
  value = node->as_string()->get();
}

Section Section::table(std::string_view key) {
  static const toml::table kEmpty;
  const toml::node* node = find(key);
  if (node && !node->is_table()) reject(key, "must be a table");
  return {node && node->is_table() ? *node->as_table() : kEmpty, fmt::format("{}{}.", path_, key), error_};
}

std::vector<Section> Section::tables(std::string_view key) {
  std::vector<Section> sections;
  const toml::node* node = find(key);
  if (!node) return sections;
  if (!node->is_array_of_tables()) {
    reject(key, fmt::format("must be written [[{}{}]]", path_, key));
    return sections;
  }
  for (const toml::node& item : *node->as_array()) {
    sections.emplace_back(*item.as_table(), fmt::format("{}{}[{}].", path_, key, sections.size()), error_);
  }
  return sections;
}

const toml::node* Section::find(std::string_view key) {
  known_.emplace(key);
  return table_.get(key);
}

std::optional<std::size_t> Section::index_in(std::string_view key, std::span<const std::string_view> names) {
  if (!has(key)) return std::nullopt;
  std::string name;
  read(key, name);
  const auto found = std::ranges::find(names, name);
  if (found != names.end()) return found - names.begin();
  reject(key, fmt::format("must be one of {}", fmt::join(names, ", ")));
  return std::nullopt;
}

void Section::convert(std::string_view key, const toml::node& node, double& value, Bounds bounds) {
  const double number =
      node.is_integer() ? static_cast<double>(node.as_integer()->get()) : node.value_or(NAN + 0.0);
  if (!(number >= bounds.low && number <= bounds.high)) {
    return reject(key, fmt::format("must be a number from {} to {}", bounds.low, bounds.high));
  }
  value = number;
}

void Section::convert(std::string_view key, const toml::node& node, Rate& value, Bounds bounds) {
  double kbps = 0;
  convert(key, node, kbps, bounds);
  value = Rate::kbps(kbps);
}

void Section::convert(std::string_view key, const toml::node& node, Duration& value, Bounds bounds) {
  double count = 0;
  convert(key, node, count, bounds);
  value = Duration{std::llround(count * (key.ends_with("_ms") ? 1e3 : 1e6))};
}

}  // namespace mixcast::lab
