#pragma once

#include <map>

#include "origin/archive/disk.h"
#include "origin/archive/kept/files.h"

namespace mixcast {

// Copies all kept input between partners while its files grow, so that it is on two disks like a segment. The
// end of a link that has dialed asks, one question at a time. Every call may block on the disk.
//
// The messages, little-endian. A name and a mark have their size (1) in front, and may be empty:
//
//   'A' | whether the asker is behind (1) | name | offset (4) | the most bytes that it wants (4)
//   'P' | Offers (1) | count (2) | for each file that is new or has grown: name, size (4) |
//         name | its .held file | its size (4) | offset (4) | a piece of it
class Courier {
 public:
  using Link = std::uint64_t;
  static constexpr std::size_t kLongestPiece = 256 << 10;

  // What a message shows of the asker.
  struct Standing {
    bool is_behind = false;  // In an answer: it lacks something. In a question: it says so.
    bool is_busy = false;    // It is fetching something.
    bool is_done = false;    // It is not, and nothing more will be offered.
  };

  Courier(const Path& data, Disk& disk) : data_(data), disk_(disk) {}

  static bool is_question(ByteView message) { return !message.empty() && message[0] == 'A'; }
  static bool is_answer(ByteView message) { return !message.empty() && message[0] == 'P'; }

  // One that `is_behind` first fetches the .held files of all that it lacks, so that a copy which breaks off
  // shows as a loss.
  [[nodiscard]] Bytes ask(Link link, bool is_behind, std::size_t most_bytes = kLongestPiece);
  // `is_final`: this server will write no more input.
  [[nodiscard]] std::pair<Bytes, Standing> answer(Link link, ByteView question, bool is_final = false);
  Standing take(Link link, ByteView answer);
  void forget(Link link);

 private:
  enum class Offers : std::uint8_t { kMoreFollow, kAllSoFar, kFinal };
  using Sizes = std::map<std::string, std::size_t>;
  struct Wanted {
    std::size_t size = 0;
    bool has_mark = false;
  };
  struct Piece;

  void take_stock();
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool lacks(const std::string& name, std::size_t size);
  [[nodiscard]] bool was_let_go(const Path& file);
  [[nodiscard]] std::size_t sound_bytes(const std::string& name);
  void store(const Piece& piece);

  Path data_;
  Disk& disk_;

  Sizes sizes_;                    // Ours. A file of which only the mark is left has 0.
  std::set<std::string> growing_;  // The last of each writer.
  std::optional<std::filesystem::file_time_type> listed_;
  std::map<Link, Sizes> offered_;

  std::map<Link, std::map<std::string, Wanted>> wanted_;
  Sizes sound_;  // Of the files that we fetch: how much is known to be undamaged.
  std::set<Path> needless_;
  std::size_t needless_bytes_ = 0;
};

}  // namespace mixcast
