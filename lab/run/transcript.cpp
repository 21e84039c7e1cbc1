#include "lab/run/transcript.h"

#include "lab/record/fingerprint.h"

namespace mixcast::lab {

void Transcript::add_line(Duration at, std::string_view line) {
  Event event = Event::parse(line, nullptr, false);
  if (!event.is_object()) return;
  const std::string name = event.value("event", "");
  if (name != "played" && name != "skipped") return sink_(at, event);
  const std::lock_guard lock(mutex_);
  announced_.push_back(std::move(event));
  match_output(at);
}

void Transcript::add_output(Duration at, std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  output_ += bytes;
  match_output(at);
}

void Transcript::match_output(Duration at) {
  for (; !announced_.empty(); announced_.pop_front()) {
    Event& event = announced_.front();
    if (const auto size = event.value("bytes", std::size_t{0}); size > 0) {
      if (output_.size() < size) return;
      event["fingerprint"] = fingerprint_of(as_bytes(output_).first(size));
      output_.erase(0, size);
    }
    sink_(at, event);
  }
}

}  // namespace mixcast::lab
