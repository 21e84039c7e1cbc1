#include "standby/copier.h"

namespace mixcast::standby {
namespace {

// A lender's messages. The borrower's only one is its intervals, each as two u48.
enum Kind : std::uint8_t { kSegment, kCaughtUp, kStillThere };
constexpr int kKeyframe = 1;
constexpr int kDealt = 2;
constexpr int kResumes = 4;
constexpr int kSmallRows = 8;

constexpr std::size_t kMostLoans = 16;
constexpr std::size_t kMostInCommit = 64;
constexpr Duration kRedial = 200ms;

Bytes encode(const Numbers& numbers) {
  Bytes bytes(12 * numbers.iterative_size());
  Writer out{bytes};
  for (const auto& interval : numbers) {
    out.u48(first(interval));
    out.u48(last(interval));
  }
  return bytes;
}

Numbers decode_numbers(ByteView bytes) {
  Numbers numbers;
  for (Reader in{bytes}; in.remaining() >= 12;) {
    const SegmentId first = in.u48();
    numbers.add(Numbers::interval_type::closed(first, in.u48()));
  }
  return numbers;
}

Bytes encode(const Segment& segment) {
  Bytes bytes(27 + segment.media.size());
  Writer out{bytes};
  out.u8(kSegment);
  out.u48(segment.id);
  out.u64(segment.born.time_since_epoch().count());
  const Dealing dealing = segment.dealing.value_or(Dealing{});
  out.u8((segment.keyframe ? kKeyframe : 0) | (segment.dealing ? kDealt : 0) |
         (dealing.resumes ? kResumes : 0) | (dealing.small_rows ? kSmallRows : 0));
  out.u8(dealing.first_lane);
  out.u32(dealing.stream_rate.bits_per_second);
  out.u48(segment.previous);
  out.bytes(segment.media);
  return bytes;
}

Segment read_segment(Reader& in) {
  Segment segment{.id = in.u48(), .born = EventTime{Duration{static_cast<std::int64_t>(in.u64())}}};
  const int flags = in.u8();
  const Dealing dealing{.first_lane = in.u8(),
                        .stream_rate = Rate{in.u32()},
                        .resumes = (flags & kResumes) != 0,
                        .small_rows = (flags & kSmallRows) != 0};
  if ((flags & kDealt) != 0) segment.dealing = dealing;
  segment.previous = in.u48();
  segment.keyframe = (flags & kKeyframe) != 0;
  segment.size = in.remaining();
  segment.media.resize(segment.size);
  in.copy_to(segment.media);
  return segment;
}

Result<> say(Channel& channel, Kind kind) { return channel.send(Bytes{kind}); }

}  // namespace

Lender::Lender(Fd listener, const Key& key, Library& library, Rate rate)
    : listener_(std::move(listener)),
      key_(key),
      library_(library),
      rate_(rate),
      thread_([this](const std::stop_token& stop) { accept(stop); }) {}

void Lender::accept(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    Fd socket = Channel::accept(listener_);
    loans_.remove_if([](const Loan& loan) { return loan.over.load(); });
    if (!socket || loans_.size() == kMostLoans) continue;
    Loan& loan = loans_.emplace_back();
    loan.thread = std::jthread{[this, &loan, stop, socket = std::move(socket)]() mutable {
      std::ignore = Channel::answer(std::move(socket), key_, stop).and_then([&](Channel channel) {
        return lend(channel, stop);
      });
      loan.over = true;
    }};
  }
}

Result<> Lender::lend(Channel& channel, const std::stop_token& stop) {
  auto theirs = channel.receive().map(decode_numbers);
  Result<> outcome = theirs.map([](const Numbers&) {});
  for (; outcome && !library_.open(); std::this_thread::sleep_for(kRedial))
    outcome = say(channel, kStillThere);
  for (bool caught_up = false; outcome;) {
    const Numbers lacking = caught_up ? library_.await_published(*theirs, stop) : library_.held() - *theirs;
    outcome = send(channel, lacking, !caught_up);
    *theirs += lacking;
    caught_up = caught_up || cardinality(lacking) < kMostInCommit;
    if (outcome) outcome = say(channel, caught_up ? kCaughtUp : kStillThere);
  }
  return outcome;
}

Result<> Lender::send(Channel& channel, const Numbers& numbers, bool paced) {
  Instant due = host_now();
  const auto send_one = [&](const Segment& segment) {
    if (paced) std::this_thread::sleep_for(due - host_now());
    due = std::max(due, host_now() - 100ms) + rate_.time_for(std::ssize(segment.media));
    return channel.send(encode(segment));
  };
  for (const auto& interval : numbers) {
    if (auto sent = library_.read({first(interval), last(interval)}, send_one); !sent) return sent;
  }
  return {};
}

Borrower::Borrower(const Address& lender, const Key& key, Library& library)
    : lender_(lender),
      key_(key),
      library_(library),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::string Borrower::trouble() const {
  const std::lock_guard lock{mutex_};
  return trouble_;
}

void Borrower::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kRedial / 2)) {
    if (!library_.open()) continue;
    const Result<> outcome =
        Channel::dial(lender_, key_, stop).and_then([&](Channel channel) { return borrow(channel); });
    const std::lock_guard lock{mutex_};
    trouble_ = fmt::format("TCP {}: {}", lender_.to_string(), outcome.error());
    progress_ = Progress::kFailing;
  }
}

// It ends only by failing.
Result<> Borrower::borrow(Channel& channel) {
  Result<> outcome = channel.send(encode(library_.held()));
  for (std::vector<Segment> batch; outcome;) {
    const auto message = channel.receive();
    Reader in{message ? ByteView{*message} : ByteView{}};
    const auto kind = message ? Kind{in.u8()} : kStillThere;
    if (kind == kSegment) batch.push_back(read_segment(in));
    if (kind != kSegment || batch.size() == kMostInCommit || !channel.has_more())
      outcome = library_.store_copies(std::exchange(batch, {}));
    if (!message) return fail("{}", message.error());
    if (outcome && progress_ != Progress::kCaughtUp)
      progress_ = kind == kCaughtUp ? Progress::kCaughtUp : Progress::kCatchingUp;
  }
  return outcome;
}

}  // namespace mixcast::standby
