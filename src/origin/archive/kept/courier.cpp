#include "origin/archive/kept/courier.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <ranges>

namespace mixcast {
namespace {

constexpr std::size_t kMostOffers = 1000;
constexpr std::size_t kLongestName = 255;
// Segments come first.
constexpr std::uint64_t kLeastRoom = 8 << 20;

void write_name(Writer& out, const std::string& name) {
  out.u8(name.size());
  std::ranges::copy(name, out.reserve(name.size()).begin());
}

// Empty unless it can be that of a chunk in the folder.
std::string read_name(Reader& in) {
  const ByteView letters = in.bytes(in.u8());
  const std::string name{letters.begin(), letters.end()};
  return name.ends_with(".chunk") && name.find_first_of("/\0", 0, 2) == std::string::npos ? name : "";
}

Bytes read_piece(const Path& file, std::size_t offset, std::size_t size) {
  const Fd fd{::open(file.c_str(), O_RDONLY | O_CLOEXEC)};
  Bytes bytes(size);
  bytes.resize(std::max<ssize_t>(::pread(fd.get(), bytes.data(), size, static_cast<off_t>(offset)), 0));
  return bytes;
}

}  // namespace

struct Courier::Piece {
  std::string name;
  ByteView mark;
  std::size_t file_size = 0;
  std::size_t offset = 0;
  ByteView bytes;
};

Bytes Courier::ask(Link link, bool is_behind, std::size_t most_bytes) {
  // The newest first, so that live input does not wait for a backlog.
  auto wanted = std::views::reverse(wanted_[link]);
  auto next = std::ranges::find_if(wanted, [&](const auto& each) {
    return (is_behind || each.second.size == 0) && !each.second.has_mark;
  });
  if (next != wanted.end()) most_bytes = 0;
  if (most_bytes > 0 && has_room()) next = wanted.begin();
  const std::string name = next != wanted.end() ? next->first : "";

  Bytes message(11 + name.size());
  Writer out{message};
  out.u8('A');
  out.u8(is_behind);
  write_name(out, name);
  out.u32(name.empty() || most_bytes == 0 ? 0 : sound_bytes(name));
  out.u32(most_bytes);
  return message;
}

std::pair<Bytes, Courier::Standing> Courier::answer(Link link, ByteView question, bool is_final) {
  Reader in{question.subspan(1)};
  const bool is_behind = in.u8() != 0;
  const std::string name = read_name(in);
  const std::size_t offset = in.u32();
  const Path file = kept_in(data_) / name;

  take_stock();
  std::vector<std::pair<std::string, std::size_t>> offers;
  std::ranges::set_difference(sizes_, offered_[link], std::back_inserter(offers));
  const Offers state = offers.size() > kMostOffers ? Offers::kMoreFollow
                       : is_final                  ? Offers::kFinal
                                                   : Offers::kAllSoFar;
  offers.resize(std::min(offers.size(), kMostOffers));
  // In this order, the mark names nothing that lies beyond the size.
  const Bytes mark = name.empty() ? Bytes{} : read_mark(file);
  const std::size_t size = name.empty() ? 0 : size_of(file);
  const Bytes piece = read_piece(
      file, offset, std::min<std::size_t>({size - std::min(size, offset), in.u32(), kLongestPiece}));

  Bytes message(16 + (offers.size() + 1) * (kLongestName + 5) + mark.size() + piece.size());
  Writer out{message};
  out.u8('P');
  out.u8(static_cast<std::uint8_t>(state));
  out.u16(offers.size());
  for (const auto& [each, bytes] : offers) {
    write_name(out, each);
    out.u32(offered_[link][each] = bytes);
  }
  write_name(out, name);
  out.u8(mark.size());
  out.bytes(mark);
  out.u32(size);
  out.u32(offset);
  out.bytes(piece);
  message.resize(out.size());
  const bool is_busy = !name.empty() || !offers.empty();
  return {std::move(message), {is_behind, is_busy, is_final && !is_busy}};
}

Courier::Standing Courier::take(Link link, ByteView answer) {
  auto& wanted = wanted_[link];
  Reader in{answer.subspan(1)};
  const Offers state{in.u8()};
  const int offers = in.u16();
  for (int i = 0; i < offers && in.ok(); ++i) {
    const std::string name = read_name(in);
    if (const std::size_t size = in.u32(); !name.empty() && lacks(name, size)) wanted[name].size = size;
  }
  const Piece piece{read_name(in), in.bytes(in.u8()), in.u32(), in.u32(), in.bytes(in.remaining())};
  if (in.ok() && wanted.contains(piece.name)) {
    if (lacks(piece.name, piece.file_size)) store(piece);
    wanted[piece.name] = {piece.file_size, piece.bytes.empty() || wanted[piece.name].has_mark};
    if (piece.file_size == 0 || !lacks(piece.name, piece.file_size)) wanted.erase(piece.name);
  }
  const bool is_behind = !wanted.empty() || state == Offers::kMoreFollow;
  const bool is_busy = !piece.name.empty() || offers > 0;
  return {is_behind, is_busy, state == Offers::kFinal && !is_busy};
}

void Courier::forget(Link link) {
  offered_.erase(link);
  wanted_.erase(link);
}

// The folder is listed only when it has changed. Its time may be coarse, so a recent one proves nothing.
void Courier::take_stock() {
  std::error_code missing;
  const auto changed = std::filesystem::last_write_time(kept_in(data_), missing);
  if (listed_ == changed) {
    for (const std::string& name : growing_) sizes_[name] = size_of(kept_in(data_) / name);
    return;
  }
  listed_ = changed < std::chrono::file_clock::now() - 2s ? std::optional{changed} : std::nullopt;
  sizes_.clear();
  growing_.clear();
  for (const std::vector<Path>& files : by_writer(list_owed(data_).value_or(std::set<Path>{}))) {
    for (const Path& file : files) sizes_[file.filename()] = size_of(file);
    growing_.insert(files.back().filename());
  }
}

bool Courier::has_room() const { return disk_.free_bytes(data_).value_or(kLeastRoom) >= kLeastRoom; }

bool Courier::lacks(const std::string& name, std::size_t size) {
  const Path file = kept_in(data_) / name;
  if (const std::size_t ours = size_of(file); ours > 0) return ours < size;
  return (size > 0 || was_removed(file)) && !was_let_go(file);
}

bool Courier::was_let_go(const Path& file) {
  if (const std::size_t bytes = size_of(needless_in(data_)); std::exchange(needless_bytes_, bytes) != bytes)
    needless_ = list_needless(data_);
  return needless_.contains(file.filename()) || was_pruned(file);
}

// A power cut may have torn the last piece that an earlier process wrote.
std::size_t Courier::sound_bytes(const std::string& name) {
  const Path file = kept_in(data_) / name;
  const auto [entry, is_new] = sound_.try_emplace(name);
  if (is_new) {
    const Chunk chunk = read_chunk(file).value_or(Chunk{});
    entry->second = chunk.damage.empty() ? chunk.end : chunk.damage.front();
  }
  return entry->second = std::min(entry->second, size_of(file));
}

// What the disk refuses is asked for again.
void Courier::store(const Piece& piece) {
  const Path folder = kept_in(data_);
  const Path file = folder / piece.name;
  const std::size_t end = piece.offset + piece.bytes.size();
  ::mkdir(folder.c_str(), 0755);
  if (!piece.bytes.empty()) {
    if (piece.offset != sound_bytes(piece.name)) return;
    const std::size_t before = size_of(file);
    const Fd fd{::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
    if (!fd || !disk_.write(fd, piece.offset, piece.bytes) || !disk_.sync(fd) ||
        (before == 0 && !(disk_.sync_entry(file) && disk_.sync_entry(folder)))) {
      std::ignore = ::ftruncate(fd.get(), static_cast<off_t>(before));
      return;
    }
    sound_[piece.name] = end;
    sizes_[piece.name] = std::max(before, end);
  }
  const std::optional<Held> held = parse_mark(piece.mark);
  if (held && (piece.bytes.empty() || end == piece.file_size)) note_held(file, *held);
}

}  // namespace mixcast
