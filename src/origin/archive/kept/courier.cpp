#include "origin/archive/kept/courier.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace mixcast {
namespace {

// New segments share the link, and must not wait long behind a piece.
constexpr std::size_t kPieceBytes = 64 << 10;
constexpr std::size_t kEntryBytes = 12;
constexpr std::size_t kMostEntries = 50'000;
constexpr std::uint32_t kWhole = UINT32_MAX;
constexpr std::uint64_t kLacksSome = 0;
// Segments come first.
constexpr std::uint64_t kLeastRoom = 8 << 20;

std::uint64_t digest_of(std::string_view name) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char each : name) hash = (hash ^ static_cast<std::uint8_t>(each)) * 0x100000001b3;
  return hash;
}

Bytes piece_of(const std::string& name, ByteView file, std::size_t offset) {
  const ByteView piece = file.subspan(offset, std::min(kPieceBytes, file.size() - offset));
  Bytes message(10 + name.size() + piece.size());
  Writer out{message};
  out.u8('P');
  out.u8(name.size());
  std::ranges::copy(name, out.reserve(name.size()).begin());
  out.u32(file.size());
  out.u32(offset);
  out.bytes(piece);
  return message;
}

}  // namespace

Bytes Courier::ask() const {
  std::map<std::uint64_t, std::uint32_t> held;
  for (const auto& [name, bytes] : partial_) held[digest_of(name)] = bytes.size();
  const Result<std::set<Path>> files = list_owed(data_);
  if (!files || files->size() > kMostEntries || disk_.free_bytes(data_).value_or(kLeastRoom) < kLeastRoom)
    return {};
  for (const Path& file : *files) {
    const Path there = ::access(file.c_str(), F_OK) == 0 ? file : held_beside(file);
    held[digest_of(there.filename().string())] = kWhole;
    if (there != file) held[kLacksSome] = kWhole;
  }
  for (const std::string& name : refused_) held[digest_of(name)] = kWhole;
  Bytes message(1 + kEntryBytes * held.size());
  Writer out{message};
  out.u8('A');
  for (const auto& [digest, bytes] : held) {
    out.u64(digest);
    out.u32(bytes);
  }
  return message;
}

std::optional<Bytes> Courier::handle(ByteView message, std::span<const Path> settled, bool is_leaving) {
  Reader in{message};
  if (in.u8() == 'A') return answer(in, settled, is_leaving);
  take(in);
  return std::nullopt;
}

std::optional<Bytes> Courier::answer(Reader& in, std::span<const Path> settled, bool is_leaving) const {
  std::map<std::uint64_t, std::uint32_t> theirs;
  while (in.remaining() >= kEntryBytes) {
    const std::uint64_t digest = in.u64();
    theirs[digest] = in.u32();
  }
  const auto has = [&](const Path& file) { return theirs[digest_of(file.filename().string())] == kWhole; };
  for (const Path& file : settled) {
    if (!is_leaving || has(file) || has(held_beside(file))) continue;
    if (const Bytes mark = read_mark(file); !mark.empty())
      return piece_of(held_beside(file.filename()), mark, 0);
  }
  for (const std::span<const Path> files : {settled, std::span<const Path>{received_}}) {
    for (const Path& file : files) {
      const std::string name = file.filename().string();
      const std::uint32_t offset = theirs[digest_of(name)];
      if (offset == kWhole) continue;
      // Or the partner would take what is left of it for all.
      const std::string mark = held_beside(name);
      if (offset == 0 && theirs[digest_of(mark)] != kWhole && falls_short(file))
        return piece_of(mark, read_mark(file), 0);
      const Bytes bytes = read_file(file, kChunkBytes).value_or(Bytes{});
      if (offset < bytes.size()) return piece_of(name, bytes, offset);
    }
  }
  if (!theirs.contains(kLacksSome)) return std::nullopt;
  for (const Path& name : list_needless(data_)) {
    if (has(held_beside(name)) && !has(name)) return piece_of(name, {}, 0);
  }
  return std::nullopt;
}

void Courier::take(Reader& in) {
  const ByteView letters = in.bytes(in.u8());
  const std::string name{letters.begin(), letters.end()};
  const std::size_t size = in.u32();
  const std::size_t offset = in.u32();
  const bool plain = (name.ends_with(".chunk") || name.ends_with(".held")) &&
                     name.find_first_of("/\0", 0, 2) == std::string::npos;
  if (!in.ok() || !plain || size > kChunkBytes || ::access((kept_in(data_) / name).c_str(), F_OK) == 0)
    return;
  if (was_pruned_on_request(kept_in(data_) / name)) return void(refused_.insert(name));
  if (size == 0) {
    partial_.erase(name);
    return remove_kept(kept_in(data_) / name);
  }
  Bytes& bytes = partial_[name];
  if (offset != bytes.size()) return;
  std::ranges::copy(in.bytes(in.remaining()), std::back_inserter(bytes));
  if (bytes.size() < size) return;
  if (store(name, bytes))
    note_copy(received_.emplace_back((kept_in(data_) / name).replace_extension(".chunk")));
  partial_.erase(name);
}

Result<> Courier::store(const std::string& name, ByteView bytes) {
  const Path folder = kept_in(data_);
  const Path draft = folder / "draft";
  ::mkdir(folder.c_str(), 0755);
  const Fd file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)};
  if (file && disk_.write(file, 0, bytes) && disk_.sync(file) &&
      ::rename(draft.c_str(), (folder / name).c_str()) == 0 && disk_.sync_entry(draft) &&
      disk_.sync_entry(folder))
    return {};
  return fail_errno("cannot store {}", name);
}

}  // namespace mixcast
