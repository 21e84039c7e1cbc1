#include "origin/failover/record.h"

#include <charconv>

#include "origin/archive/fields.h"

namespace mixcast::standby {
namespace {

// Takes "NAME NUMBER" off the front of `text`.
bool take_field(std::string_view& text, std::string_view name, auto& number, int base = 10) {
  if (!text.starts_with(name)) return false;
  const auto [end, error] =
      std::from_chars(text.data() + name.size(), text.data() + text.size(), number, base);
  text.remove_prefix(end - text.data());
  return error == std::errc{};
}

}  // namespace

std::string to_text(const Record& record) {
  return fmt::format(
      "term {} holder {:x} segment {} born_ms {} audience {:d} alone_from {} ended {:d} without {:x} "
      "first_term {} tickets {:d} ending {} ended_at {} end_ms {} event {} id {:x} number {}",
      record.term, static_cast<std::uint64_t>(record.holder), record.published.number,
      record.published.born.time_since_epoch() / 1ms, record.reaches_audience, record.alone_from,
      int{record.ended} + int{record.by_input}, record.without, record.first_term, record.has_tickets,
      static_cast<int>(record.ending), record.ended_at, record.end_time.time_since_epoch() / 1ms,
      record.published.event.ordinal, record.published.event.random, record.event);
}

// Earlier versions wrote fewer fields.
Result<Record> parse_record(std::string_view text) {
  Term term = 0;
  std::uint64_t holder = 0;
  std::uint64_t number = 0;
  std::uint64_t born_ms = 0;
  int audience = 0;
  std::uint64_t alone_from = 0;
  int ended = 0;
  Servers without = 0;
  Term first_term = 0;
  int tickets = 0;
  int ending = 0;
  std::uint64_t ended_at = 0;
  std::uint64_t end_ms = 0;
  EventId event;
  std::uint32_t served = 0;
  const bool valid =
      take_field(text, "term ", term) && take_field(text, " holder ", holder, 16) &&
      (text.empty() || (take_field(text, " segment ", number) && take_field(text, " born_ms ", born_ms) &&
                        take_field(text, " audience ", audience))) &&
      (text.empty() ||
       (take_field(text, " alone_from ", alone_from) && take_field(text, " ended ", ended) &&
        take_field(text, " without ", without, 16) && take_field(text, " first_term ", first_term))) &&
      (text.empty() || (take_field(text, " tickets ", tickets) && take_field(text, " ending ", ending))) &&
      (text.empty() || take_field(text, " ended_at ", ended_at)) &&
      (text.empty() || take_field(text, " end_ms ", end_ms)) &&
      (text.empty() ||
       (take_field(text, " event ", event.ordinal) && take_field(text, " id ", event.random, 16))) &&
      (text.empty() || take_field(text, " number ", served));
  if (!valid || std::max(term, first_term) >= kLastTerm ||
      std::max({number, born_ms, alone_from, ended_at, end_ms}) >= kNumberLimit)
    return fail("the event's key in etcd holds something else; delete it");
  return Record{term,
                MemberId{holder},
                {static_cast<SegmentId>(number), EventTime{static_cast<std::int64_t>(born_ms) * 1ms}, event},
                audience != 0,
                0,
                static_cast<SegmentId>(alone_from),
                ended != 0,
                without,
                first_term,
                ended == 2,
                tickets != 0,
                Ending{ending},
                static_cast<SegmentId>(ended_at),
                EventTime{static_cast<std::int64_t>(end_ms) * 1ms},
                served};
}

}  // namespace mixcast::standby
