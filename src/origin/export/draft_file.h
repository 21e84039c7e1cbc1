#pragma once

#include "platform/os/system.h"

namespace mixcast {

// A file that gets its name only once it is whole. Until then it is hidden, and a failure or Ctrl-C removes
// it. A process can have one at a time.
class DraftFile {
 public:
  explicit DraftFile(Path name);
  DraftFile(const DraftFile&) = delete;
  ~DraftFile();

  // It has the name's extension.
  [[nodiscard]] const Path& path() const { return path_; }
  // Makes it durable, since the archive may be pruned next. Fails if a file has taken the name meanwhile.
  Result<> publish() const;

 private:
  Path name_;
  Path path_;
};

// A file without a name in the same folder, gone with its descriptor.
Result<Fd> scratch_file_beside(const Path& neighbor);
// By which another process can open it.
std::string path_of(const Fd& file);
std::string text_of(const Fd& file);

}  // namespace mixcast
