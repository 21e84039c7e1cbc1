#pragma once

#include <map>
#include <string>

#include "lab/record/facts.h"
#include "lab/record/publications.h"
#include "lab/run/feeder.h"
#include "lab/run/transcript.h"

namespace mixcast::lab {

// A segment in an archive.
struct Listed {
  std::size_t size = 0;
  std::string sha256;

  bool operator==(const Listed&) const = default;
};
using Listing = std::map<SegmentId, Listed>;

// The segments in both listings that nobody has announced, as far as they go on from the last one that was
// announced in a term with the next numbers, and with the source's next bytes.
std::map<SegmentId, Publication> find_unannounced(std::span<const Publication> announced, const Listing& one,
                                                  const Listing& other, const SourceStream& source);

// What one process of the origin said that it published.
class OriginLog {
 public:
  // It was fed the frames due in `life`, which ends when it was killed, if it was.
  explicit OriginLog(Span life) : life_(life) {}

  // Its own, and its feeder's. Each of the two may come from a thread of its own.
  void add_event(Duration at, const Event& event);
  // Finds each segment in the source by its SHA-256, which tells when it was born.
  void publish_into(Publications& publications, const SourceStream& source) const;
  [[nodiscard]] std::optional<SegmentId> first_missing_from(const Listing& archive) const;

 private:
  struct Line {
    Duration at;
    SegmentId segment;
    std::size_t size;
    std::string sha256;
    bool switch_point = false;
    std::vector<Listed> versions;
  };

  [[nodiscard]] std::optional<std::size_t> locate(const Line& line, std::size_t expected,
                                                  const SourceStream& source) const;

  Span life_;
  std::vector<std::string> rungs_;
  std::vector<Line> lines_;
  std::vector<Duration> late_frames_;  // When they were due, in order.
};

}  // namespace mixcast::lab
