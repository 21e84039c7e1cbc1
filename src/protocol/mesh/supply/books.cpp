#include "protocol/mesh/supply/books.h"

namespace mixcast {
namespace {

using namespace tracking;

static_assert(tracking::kLanes == wire::kLanes);
// Statements out of turn are at most this many times as frequent as the others.
constexpr int kInquiriesPerPeriod = 8;

// Trackers know nothing of each other, and one may just have restarted.
Verdict merged(const Verdict& a, const Verdict& b) {
  return {.given = std::max(a.given, b.given),
          .overdrawn = a.overdrawn || b.overdrawn,
          .lanes = a.lanes | b.lanes,
          .unheard = a.unheard || b.unheard,
          .insider = a.insider || b.insider,
          .outsider = a.outsider || b.outsider,
          .feeder = a.feeder || b.feeder};
}

}  // namespace

void Books::inquire(const Neighbor& neighbor, Instant at) {
  Record& record = open(neighbor);
  record.inquire_at = std::min(record.inquire_at, at);
  next_inquiry_ = std::min(next_inquiry_, at);
}

std::optional<Statement> Books::poll_statement(Instant now, std::span<const Neighbor* const> neighbors,
                                               const Sources& sources, int pace) {
  // Until a tracker has answered, it may not know us yet.
  const Duration period = period_ / (answered_ == kLongAgo ? kInquiriesPerPeriod : pace);
  const bool pressed =
      now - stated_ >= period_ / kInquiriesPerPeriod && (now >= next_inquiry_ || renamed(sources));
  if (now - round_ >= period && !neighbors.empty()) begin_round(now, neighbors);
  if (!in_round_ && !pressed) return std::nullopt;

  Statement statement{.serial = serial_, .sources = sources};
  Sent& sent = sent_[serial_ % sent_.size()] = {serial_, now};
  while (in_round_ && !closed_.empty() && list(now, closed_.back(), statement, sent)) closed_.pop_back();
  next_inquiry_ = kNever;
  for (const Neighbor* neighbor : neighbors) {
    Record& record = open(*neighbor);
    record.served = neighbor->served_lanes;
    if (now >= record.inquire_at || (in_round_ && record.listed < round_)) list(now, record, statement, sent);
    next_inquiry_ = std::min(next_inquiry_, record.inquire_at);
  }
  const auto tells = [](const tracking::Dealing& dealing) { return dealing.taken > 0ms; };
  statement.only_asks = !in_round_ && !renamed(sources) && std::ranges::none_of(statement.dealings, tells);
  in_round_ = in_round_ && statement.dealings.size() == kMaxDealings;
  serial_ = (serial_ + 1) % 256;
  named_ = sources;
  stated_ = now;
  return statement;
}

void Books::handle_verdicts(Instant now, const Verdicts& verdicts) {
  Sent& sent = sent_[verdicts.serial % sent_.size()];
  if (sent.serial != verdicts.serial || sent.listed.size() != verdicts.peers.size()) return;
  own_ = std::exchange(sent.answered, true) ? merged(own_, verdicts.own) : verdicts.own;
  period_ = std::clamp<Duration>(verdicts.period, 1s, 30s);
  answered_ = now;
  for (std::size_t i = 0; i < sent.listed.size(); ++i) {
    Record& record = records_[sent.listed[i].link];
    if (record.neighbor != sent.listed[i] || sent.at < record.asked) continue;
    record.verdict = sent.at == record.asked ? merged(*record.verdict, verdicts.peers[i]) : verdicts.peers[i];
    record.asked = sent.at;
    remember(record);
    if (const auto port = verdicts.peers[i].port; port != 0 && port != record.ports[0])
      record.ports = {port, record.ports[0]};
  }
}

void Books::begin_round(Instant now, std::span<const Neighbor* const> neighbors) {
  round_ = now;
  in_round_ = true;
  std::vector<bool> linked(records_.size());
  for (const Neighbor* neighbor : neighbors) linked[neighbor->id.link] = true;
  for (std::size_t link = 0; link < records_.size(); ++link) {
    if (!linked[link]) close(records_[link]);
  }
}

// False if the statement is full.
bool Books::list(Instant now, Record& record, Statement& statement, Sent& sent) {
  if (statement.dealings.size() == kMaxDealings) return false;
  statement.dealings.push_back(
      {record.peer, std::exchange(record.taken, 0ms), std::exchange(record.served, 0)});
  sent.listed.push_back(record.neighbor);
  record.listed = now;
  record.inquire_at = kNever;
  return true;
}

Books::Record& Books::open(const Neighbor& neighbor) {
  Record& record = records_[neighbor.id.link];
  if (record.neighbor == neighbor.id && record.peer == neighbor.peer) return record;
  close(record);
  record = {neighbor.id, neighbor.peer};
  const auto known = std::ranges::find(overdrawn_, neighbor.peer, &Overdrawn::peer);
  if (known != overdrawn_.end()) record.verdict = known->verdict;
  return record;
}

void Books::remember(const Record& record) {
  std::erase_if(overdrawn_, [&](const Overdrawn& each) { return each.peer == record.peer; });
  if (!record.verdict->overdrawn) return;
  if (overdrawn_.size() == records_.size()) overdrawn_.erase(overdrawn_.begin());
  overdrawn_.push_back({record.peer, *record.verdict});
  overdrawn_.back().verdict.lanes = 0;  // Those end with the link.
}

void Books::close(Record& record) {
  if (record.taken > 0ms && closed_.size() < records_.size()) closed_.push_back(record);
  record.taken = 0ms;
}

// Only a viewer that is held to its word must tell of a new supplier at once.
bool Books::renamed(const Sources& sources) const {
  return own_.overdrawn && !std::ranges::equal(sources, named_, {}, &Source::supplier, &Source::supplier);
}

}  // namespace mixcast
