#pragma once

#include <future>

#include "origin/archive/catalog.h"

namespace mixcast::api {

// Exports an ended event to nowhere, on a thread of its own, and so gives End the export's own verdict.
// An event that retention has removed has no holes.
class ExportTrial {
 public:
  using Holes = std::set<std::string>;  // In the export's words.

  ExportTrial(Path data, std::uint32_t ordinal) : data_(std::move(data)), ordinal_(ordinal) {}
  ExportTrial(const ExportTrial&) = delete;
  ~ExportTrial() { stop_.request_stop(); }

  // Call it until it returns no holes, since a partner may settle them. Nothing while the first read lasts.
  [[nodiscard]] std::optional<Holes> poll(const Catalog& catalog);
  // Whether the last verdict is young enough to answer another End. That of a long event lasts longer, so
  // that a caller who comes back for it gets it.
  [[nodiscard]] bool is_fresh() const;

 private:
  struct Verdict {
    Holes holes;
    Duration took{};
    Instant at;
  };

  [[nodiscard]] bool is_due(const Notes& notes) const;

  Path data_;
  std::uint32_t ordinal_;
  std::optional<Verdict> last_;
  Notes notes_;  // When the last read began.
  std::stop_source stop_;
  std::future<Verdict> reading_;
};

}  // namespace mixcast::api
