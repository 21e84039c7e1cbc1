#pragma once

#include <toml++/toml.h>

#include <set>
#include <span>

#include "lab/scenario/scenario.h"

namespace mixcast::lab {

// One TOML table, read key by key into values that already hold their defaults. A key's suffix gives its
// unit, and bounds are in that unit. Only the first error is kept, so a parser looks at it once, last.
class Section {
 public:
  using Bounds = Range<double>;

  Section(const toml::table& table, std::string path, std::string& error);

  [[nodiscard]] bool has(std::string_view key) const { return table_.contains(key); }
  void require(std::string_view key);
  void reject(std::string_view key, std::string_view why);
  // Call once every known key has been read.
  void reject_unknown_keys();

  // A number, a Range of them, or a vector of either.
  template <typename T>
  void read(std::string_view key, T& value, Bounds bounds) {
    if (const toml::node* node = find(key)) convert(key, *node, value, bounds);
  }
  // One number stands for a range with that at both ends.
  template <typename T>
  void read_one_or_range(std::string_view key, Range<T>& value, Bounds bounds) {
    if (!has(key) || table_[key].is_array()) return read(key, value, bounds);
    read(key, value.low, bounds);
    value.high = value.low;
  }
  void read(std::string_view key, std::string& value);
  void read(std::string_view key, bool& value);
  // `names` are in the order of the enumerators.
  template <typename Enum>
  void choose(std::string_view key, Enum& value, std::span<const std::string_view> names) {
    if (const auto index = index_in(key, names)) value = static_cast<Enum>(*index);
  }

  // Empty if the key is missing.
  [[nodiscard]] Section table(std::string_view key);
  [[nodiscard]] std::vector<Section> tables(std::string_view key);

 private:
  const toml::node* find(std::string_view key);
  std::optional<std::size_t> index_in(std::string_view key, std::span<const std::string_view> names);

  void convert(std::string_view key, const toml::node& node, double& value, Bounds bounds);
  void convert(std::string_view key, const toml::node& node, Rate& value, Bounds bounds);
  void convert(std::string_view key, const toml::node& node, Duration& value, Bounds bounds);

  template <std::integral T>
  void convert(std::string_view key, const toml::node& node, T& value, Bounds bounds) {
    if (!node.is_integer()) return reject(key, "must be a whole number");
    double checked = 0;
    convert(key, node, checked, bounds);
    value = static_cast<T>(node.as_integer()->get());
  }
  template <typename T>
  void convert(std::string_view key, const toml::node& node, Range<T>& value, Bounds bounds) {
    std::vector<T> ends;
    if (node.is_array()) convert(key, node, ends, bounds);
    if (ends.size() != 2 || ends[0] > ends[1]) return reject(key, "must be [low, high], in that order");
    value = {ends[0], ends[1]};
  }
  template <typename T>
  void convert(std::string_view key, const toml::node& node, std::vector<T>& values, Bounds bounds) {
    if (!node.is_array()) return reject(key, "must be a list");
    values.clear();
    for (const toml::node& item : *node.as_array()) convert(key, item, values.emplace_back(), bounds);
  }

  const toml::table& table_;
  std::string path_;  // Empty, or ends in a dot.
  std::string& error_;
  std::set<std::string, std::less<>> known_;
};

}  // namespace mixcast::lab
