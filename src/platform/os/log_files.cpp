#include "platform/os/log_files.h"

#include <sodium.h>

#include <optional>

namespace mixcast {
namespace {

constexpr std::array<std::uint8_t, 4> kMagic{'m', 'x', 'l', 'g'};
constexpr std::size_t kHeaderBytes = kMagic.size() + 4 + crypto_shorthash_BYTES;
constexpr int kSectorBytes = 512;

std::uint64_t sum_of(ByteView bytes) {
  const std::array<std::uint8_t, crypto_shorthash_KEYBYTES> key{};
  std::array<std::uint8_t, crypto_shorthash_BYTES> sum{};
  crypto_shorthash(sum.data(), bytes.data(), bytes.size(), key.data());
  return Reader{sum}.u64();
}

bool has_magic(ByteView bytes) {
  return bytes.size() >= kMagic.size() && std::ranges::equal(bytes.first(kMagic.size()), kMagic);
}

struct Block {
  ByteView body;
  bool is_sound = false;
  bool is_cut_short = false;

  static Block at(ByteView bytes) {
    if (bytes.size() < kHeaderBytes) return {.is_cut_short = true};
    if (!has_magic(bytes)) return {};
    Reader in{bytes.subspan(kMagic.size())};
    const std::size_t size = in.u32();
    const std::uint64_t sum = in.u64();
    const ByteView body = in.bytes(std::min(size, in.remaining()));
    // A sum that is right excuses a damaged size.
    const bool is_sound = sum_of(body) == sum;
    return {body, is_sound, !is_sound && body.size() < size};
  }
};

// From the next sound block on.
ByteView skip_damage(ByteView bytes) {
  do {
    const auto found = std::ranges::search(bytes.subspan(1), kMagic);
    bytes = {found.begin(), bytes.end()};
  } while (!bytes.empty() && !Block::at(bytes).is_sound);
  return bytes;
}

// As a power cut leaves what was not synced.
bool has_unwritten_end(ByteView bytes) {
  const ByteView end = bytes.last(std::min<std::size_t>(bytes.size(), kHeaderBytes));
  return !std::ranges::search_n(bytes, kSectorBytes, 0).empty() ||
         std::ranges::count(end, 0) == std::ssize(end);
}

std::optional<Bytes> unpack(ByteView file, const LogFormat& format, bool is_last) {
  Bytes stream;
  bool is_damaged = file.empty() && !is_last;
  const auto add = [&](ByteView bytes) { stream.insert(stream.end(), bytes.begin(), bytes.end()); };
  if (is_damaged) add(format.gap);
  while (!file.empty()) {
    const Block block = Block::at(file);
    const ByteView rest = block.is_sound ? file.subspan(kHeaderBytes + block.body.size()) : skip_damage(file);
    const bool may_be_torn = is_last && rest.empty();
    if (block.is_sound || (may_be_torn && block.is_cut_short)) {
      add(block.body);
    } else if (!may_be_torn || !has_unwritten_end(file)) {
      add(format.gap);
      is_damaged = true;
    }
    file = rest;
  }
  if (is_damaged && format.gap.empty()) return std::nullopt;
  return stream;
}

}  // namespace

Result<std::map<long, Path>> list_log_files(const Path& folder, std::string_view extension) {
  std::map<long, Path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator each{folder, error}; !error && each != end(each);
       each.increment(error)) {
    if (each->path().extension() == extension)
      files[std::strtol(each->path().stem().c_str(), nullptr, 10)] = each->path();
  }
  if (error) return fail("cannot list {}: {}", folder.string(), error.message());
  return files;
}

std::uintmax_t log_file_size(const Path& file) {
  std::error_code missing;
  const std::uintmax_t size = std::filesystem::file_size(file, missing);
  return missing ? 0 : size;
}

bool log_is_short(const Path& folder) {
  const auto markers = list_log_files(folder, kShortExtension).value_or(std::map<long, Path>{});
  return std::ranges::any_of(markers, [&](const auto& marker) {
    const std::string name = marker.second.filename();
    return log_file_size(folder / fmt::format("{}.ts", marker.first)) <
           std::strtoull(&name[name.find('-') + 1], nullptr, 10);
  });
}

void append_log_block(Bytes& file, ByteView bytes) {
  if (bytes.empty()) return;
  file.resize(file.size() + kHeaderBytes);
  Writer out{ByteSpan{file}.last(kHeaderBytes)};
  out.bytes(kMagic);
  out.u32(bytes.size());
  out.u64(sum_of(bytes));
  file.insert(file.end(), bytes.begin(), bytes.end());
}

Result<Bytes> read_log_file(const Path& file, const LogFormat& format, bool is_last) {
  auto bytes = read_file(file, SIZE_MAX);
  if (!bytes) return bytes;
  if (format.is_bare && has_magic(*bytes)) return fail("{} is newer than its label", file.string());
  auto stream = format.is_bare ? std::move(*bytes) : unpack(*bytes, format, is_last);
  if (!stream) return fail("{} is damaged", file.string());
  stream->resize(stream->size() / format.record_bytes * format.record_bytes);
  return std::move(*stream);
}

Result<LeftLog> LeftLog::read(const Path& folder, const LogFormat& format, std::size_t head_bytes) {
  auto files = list_log_files(folder);
  if (!files) return fail("{}", files.error());
  // A power cut leaves several files unwritten if the reader had taken all.
  while (files->size() > 1 && read_log_file(files->rbegin()->second, format, true).value_or(Bytes(1)).empty())
    files->erase(std::prev(files->end()));
  if (files->empty()) return {};
  const long last = files->rbegin()->first;
  long number = last;
  while (number > 0 && files->contains(number - 1)) --number;
  LeftLog log;
  for (auto each = files->find(number); each != files->end(); ++each) {
    if (log.head.size() >= head_bytes) {
      log.unread.push_back(each->second);
      continue;
    }
    const auto bytes = read_log_file(each->second, format, each->first == last);
    if (!bytes) return fail("{}", bytes.error());
    log.head.insert(log.head.end(), bytes->begin(), bytes->end());
    log.files.push_back({each->second, bytes->size()});
  }
  return log;
}

}  // namespace mixcast
