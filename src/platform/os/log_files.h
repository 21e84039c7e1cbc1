#pragma once

#include <map>

#include "platform/os/system.h"

// The files of a RollingLog. Each N.ts is a row of blocks: "mxlg", the size (4 bytes), a SipHash-2-4 (8
// bytes), and so many bytes of the stream. Before format 5 it was the bare stream.
//
// While the disk refuses bytes that the reader has yet to take, an empty file N-SIZE.short says how long N.ts
// should be.
namespace mixcast {

inline constexpr std::string_view kShortExtension = ".short";

// By their numbers.
Result<std::map<long, Path>> list_log_files(const Path& folder, std::string_view extension = ".ts");
// 0 if it is not there.
[[nodiscard]] std::uintmax_t log_file_size(const Path& file);
// Whether the log ends before bytes that had long waited for its reader.
[[nodiscard]] bool log_is_short(const Path& folder);
void append_log_block(Bytes& file, ByteView bytes);

struct LogFormat {
  std::size_t record_bytes = 1;  // A record that is cut short is left out.
  Bytes gap;                     // It stands for what is damaged. Without one, damage is an error.
  bool is_bare = false;
};

// Only the last file may end in the middle of a write.
Result<Bytes> read_log_file(const Path& file, const LogFormat& format, bool is_last);

// A log that a crash has left: its last files without a break. It may be larger than the memory.
struct LeftLog {
  struct File {
    Path path;
    std::size_t bytes = 0;  // In `head`.
  };

  // It reads whole files, until it has so many bytes.
  static Result<LeftLog> read(const Path& folder, const LogFormat& format, std::size_t head_bytes);

  Bytes head;
  std::vector<File> files;  // Those that `head` is made of.
  std::vector<Path> unread;
};

}  // namespace mixcast
