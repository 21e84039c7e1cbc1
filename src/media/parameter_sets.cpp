#include "media/parameter_sets.h"

#include <algorithm>

namespace mixcast {
namespace {

constexpr std::size_t kMaxSetBytes = 4096;  // With every scaling list, a set has about 1,000.

}  // namespace

void ParameterSets::add(const Nal& nal) {
  if (nal.role() == Nal::Role::kSlice || nal.bytes.size() > kMaxSetBytes) return;
  const auto header = nal.header();
  if (!header) return;
  const Key key{nal.role(), header->id};
  sets_[key] = {{nal.bytes.begin(), nal.bytes.end()}, header->parent};
  fresh_.insert(key);
  if (header->format) format_ = header->format;
}

ParameterSets::Source ParameterSets::source_for(const Nal& slice) const {
  const auto header = slice.header();
  if (!header) return Source::kMissing;
  Source source = Source::kThisPicture;
  std::optional<unsigned> id = header->parent;
  for (const Nal::Role role : {Nal::Role::kPps, Nal::Role::kSps, Nal::Role::kVps}) {
    if (!id) break;
    const auto found = sets_.find({role, *id});
    if (found == sets_.end()) return Source::kMissing;
    if (!fresh_.contains(found->first)) source = Source::kEarlier;
    id = found->second.parent;
  }
  return source;
}

Bytes ParameterSets::annex_b() const {
  Bytes bytes;
  for (const auto& [key, set] : sets_) {
    bytes.resize(bytes.size() + kStartCodeBytes);
    bytes.push_back(1);
    bytes.insert(bytes.end(), set.bytes.begin(), set.bytes.end());
  }
  return bytes;
}

bool changes_parameter_sets(bool hevc, ByteView stream) {
  std::map<std::pair<Nal::Role, unsigned>, ByteView> first;
  for (auto code = find_start_code(stream); code;) {
    const std::size_t begin = *code + kStartCodeBytes;
    code = find_start_code(stream, begin);
    Nal nal{hevc, stream.subspan(begin, code.value_or(stream.size()) - begin)};
    while (!nal.bytes.empty() && nal.bytes.back() == 0) nal.bytes = nal.bytes.first(nal.bytes.size() - 1);
    const auto header = nal.bytes.empty() || nal.role() == Nal::Role::kSlice ? std::nullopt : nal.header();
    if (header &&
        !std::ranges::equal(first.try_emplace({nal.role(), header->id}, nal.bytes).first->second, nal.bytes))
      return true;
  }
  return false;
}

}  // namespace mixcast
