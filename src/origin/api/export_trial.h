#pragma once

#include <future>

#include "origin/archive/catalog.h"

namespace mixcast::api {

// Finds out whether a doubt would fail the export of an ended event. That can take a read of the whole event,
// which happens on a thread of its own.
class ExportTrial {
 public:
  using Holes = std::set<std::string>;  // In the export's words.

  ExportTrial(Path data, std::uint32_t ordinal) : data_(std::move(data)), ordinal_(ordinal) {}
  ExportTrial(const ExportTrial&) = delete;
  ~ExportTrial() { stop_.request_stop(); }

  // Call it until it returns no holes, since a partner may settle them. Nothing while the first read lasts.
  [[nodiscard]] std::optional<Holes> poll(const Catalog& catalog);

 private:
  Path data_;
  std::uint32_t ordinal_;
  std::optional<Holes> holes_;
  Instant began_;
  Instant next_ = kLongAgo;
  std::stop_source stop_;
  std::future<Holes> reading_;
};

}  // namespace mixcast::api
