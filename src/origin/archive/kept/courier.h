#pragma once

#include <map>

#include "origin/archive/disk.h"
#include "origin/archive/kept/files.h"

namespace mixcast {

// Copies kept input that will never be published to the partners, so that it is on two disks like a segment.
// Every call may block on the disk. Its two messages, little-endian:
//
//   'A' | for each file that the asker has: a digest of its name (8) | the bytes that it has, or all ones (4)
//   'P' | size of the name (1) | name | size of the file (4) | offset (4) | a piece of the file
//
// A .held file goes first if its chunk is lost or damaged. An asker lists one only while it lacks that chunk,
// and then the digest 0 too. A chunk of size 0 says that it has been published, and is no longer owed.
class Courier {
 public:
  Courier(const Path& data, Disk& disk) : data_(data), disk_(disk) {}

  static bool is_ours(ByteView message) {
    return !message.empty() && (message[0] == 'A' || message[0] == 'P');
  }

  static bool is_piece(ByteView message) { return !message.empty() && message[0] == 'P'; }

  [[nodiscard]] Bytes ask() const;
  // Returns the answer, if there is one. `settled` are this server's files that may be copied.
  // If it `is_leaving`, all their .held files go first, so that a copy which breaks off shows as a loss.
  [[nodiscard]] std::optional<Bytes> handle(ByteView message, std::span<const Path> settled,
                                            bool is_leaving = false);

 private:
  [[nodiscard]] std::optional<Bytes> answer(Reader& in, std::span<const Path> settled, bool is_leaving) const;
  void take(Reader& in);
  Result<> store(const std::string& name, ByteView bytes);

  Path data_;
  Disk& disk_;
  std::map<std::string, Bytes> partial_;
  std::vector<Path> received_;
  std::set<std::string> refused_;  // Pruned here, so we ask as if we had them.
};

}  // namespace mixcast
