#include "origin/ingest/srt_hole_judge.h"

#include <algorithm>
#include <utility>

namespace mixcast::ingest {
namespace {

constexpr Duration kUsualRepair = 300ms;
// libsrt reports its losses every half round trip, and at most every 20 ms: so at least once for each
// witness.
constexpr Duration kBetweenWitnesses = 20ms;
constexpr Duration kLongestRoundTrip = 600ms;
// Whatever share p of the packets is lost, p(1 - p) is at most 1/4. Ten in a row mislead once in a million.
constexpr int kWitnesses = 10;
// For a sender that resends nothing at all.
constexpr Duration kLongestWait = 10s;
constexpr Duration kMaxCountedSilence = 200ms;

}  // namespace

void SrtHoleJudge::handle_ack(std::uint32_t number) {
  if (packets_between(acknowledged_, number) <= 0) return;
  acknowledged_ = number;
  wait_.reset();
}

SrtHoleJudge::Verdict SrtHoleJudge::handle_data(Instant now, std::uint32_t number) {
  const Duration silence = now - std::exchange(last_data_, now);
  if (packets_between(newest_, number) > 0) newest_ = number;
  if (packets_between(acknowledged_, newest_) <= 0) return {};
  if (!wait_) {
    wait_ = Wait{.next_question = now};
    return {};
  }
  Wait& wait = *wait_;
  wait.length += std::min(silence, kMaxCountedSilence);
  if (number == wait.witness) {
    wait.witness.reset();
    wait.next_question = now + kBetweenWitnesses;
    ++wait.resent_in_a_row;
  }
  if (wait.resent_in_a_row == kWitnesses || wait.length > kLongestWait) {
    const auto end = wait.resent_in_a_row == kWitnesses ? wait.first_witness : newest_;
    wait_.reset();
    return {.give_up_before = end};
  }
  if (wait.length < kUsualRepair || now < wait.next_question) return {};
  if (wait.witness) wait.resent_in_a_row = 0;
  if (wait.resent_in_a_row == 0) wait.first_witness = newest_;
  wait.witness = newest_;
  wait.next_question = now + kLongestRoundTrip;
  return {.ask_for = newest_};
}

}  // namespace mixcast::ingest
