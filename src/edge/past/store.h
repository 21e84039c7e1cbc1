#pragma once

#include <future>
#include <list>
#include <map>

#include "edge/past/source.h"

namespace mixcast::past {

// Keeps the head and the most recently used slices in memory. It never blocks: a miss begins one fetch on
// another thread, however many requests wait for it.
class Store {
 public:
  using File = std::shared_ptr<const std::string>;
  struct Entry {
    Answer::Kind kind = Answer::Kind::kLater;
    File file;
    Instant expires = kNever;
    const http::ArrivingBody* arriving = nullptr;  // If `file` is still on its way.
  };

  static constexpr std::size_t kMemoryBytes = 256 << 20;

  explicit Store(std::shared_ptr<Source> source, std::size_t most_bytes = kMemoryBytes)
      : source_(std::move(source)), most_bytes_(most_bytes) {}
  ~Store() { stop_.request_stop(); }

  // Fetches the head if it is older than that.
  void refresh_head(Instant now, const std::string& folder, Duration most_age);
  // A run that begins there is on air, so an event that has ended below it is offered no more.
  void note_run(SegmentId first);
  // Nothing in an open event. A head that was for ticket holders is then offered no more.
  void set_key(const std::optional<ServerKey>& key);
  [[nodiscard]] bool has_archive() const { return source_->is_archive(); }
  // The last that came. Nothing if rewind is off, or no source has answered yet.
  [[nodiscard]] const std::optional<Head>& head() const { return head_; }
  [[nodiscard]] const File& head_file() const { return head_file_; }
  // When a fetch of the head last ended, and when one last got an answer.
  [[nodiscard]] Instant head_checked() const { return head_checked_; }
  [[nodiscard]] Instant head_heard() const { return head_heard_; }

  // Ask again after kLater.
  [[nodiscard]] Entry slice(Instant now, const std::string& folder, const SliceName& name);
  [[nodiscard]] std::size_t bytes_held() const { return bytes_; }

 private:
  using Entries = std::list<std::pair<std::string, Entry>>;
  struct Fetch {
    std::shared_ptr<http::ArrivingBody> body = std::make_shared<http::ArrivingBody>();
    std::future<Answer> answer;
  };

  [[nodiscard]] Answer fetch_into(http::ArrivingBody& body, const std::string& folder,
                                  const SliceName& name) const;
  [[nodiscard]] bool is_outdated(const std::optional<Head>& head) const;
  void drop_head();
  void collect_slices(Instant now);
  void drop(Entries::iterator entry);

  std::shared_ptr<Source> source_;
  std::size_t most_bytes_;
  std::optional<Head> head_;
  File head_file_;
  SegmentId run_ = 0;
  bool is_paid_ = false;
  bool fetches_paid_head_ = false;
  Instant head_asked_ = kLongAgo;
  Instant head_checked_ = kLongAgo;
  Instant head_heard_ = kLongAgo;
  Entries entries_;  // The most recently used comes first.
  std::map<std::string, Entries::iterator> by_name_;
  std::size_t bytes_ = 0;
  std::stop_source stop_;
  std::future<Answer> head_fetch_;
  std::map<std::string, Fetch> fetches_;
};

}  // namespace mixcast::past
