// Plays a random trace through the lab's model of the page, for page_model_test.mjs. It prints a JSON line
// for each call, with what the model then says. Usage: page_model splicer|rungs SEED

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "lab/sim/web/rung_choice.h"
#include "lab/sim/web/splicer.h"

namespace mixcast::lab::web {
namespace {

using nlohmann::json;

constexpr Instant kBegin{100s};
constexpr Instant kEnd{160s};
constexpr Duration kStep = 10ms;
constexpr Duration kFrame = 40'025us;  // Odd, so that nothing falls due exactly on a step.
constexpr int kGop = 25;

double ms_of(Instant time) { return to_ms(time.time_since_epoch()); }

// An edge or the mesh, which flows and stops at random.
struct Source {
  bool is_mesh = false;
  bool flows = false;
  Instant changes = kBegin;
  Duration age{};
  Rung rung = kWholeStream;
  SegmentId next = 0;
  std::optional<SegmentId> follows;

  void change(Instant now, const Splicer& splicer, bool has_ladder, Random& random) {
    flows = !flows;
    changes = now + random.between(300ms, Duration{flows ? 9s : 5s});
    age = is_mesh ? random.between(300ms, Duration{3s}) : 100ms;
    follows.reset();
    next = (now - age).time_since_epoch() / kFrame / kGop * kGop;
    rung = has_ladder ? kTopRung + random.below(2) : kWholeStream;
    if (const auto wanted = splicer.wanted(now); wanted && !is_mesh) std::tie(next, rung) = *wanted;
  }

  void deliver(Instant now, Splicer& splicer, json& calls) {
    for (; flows && Instant{next * kFrame} + age <= now; follows = next++) {
      Played played{.segment = {.id = next, .born = EventTime{next * kFrame}, .keyframe = next % kGop == 0}};
      played.age = now - Instant{next * kFrame};
      played.rung = rung;
      calls.push_back({{"isMesh", is_mesh},
                       {"id", next},
                       {"bornMs", to_ms(next * kFrame)},
                       {"keyframe", played.segment.keyframe},
                       {"rung", rung},
                       {"follows", follows.value_or(0)}});
      is_mesh ? splicer.from_mesh(now, played, follows) : splicer.from_edge(now, played, 0ms);
    }
  }
};

void trace_splicer(Random& random) {
  std::deque<ViewerEvent> events;
  Splicer splicer{events};
  const Duration least = random.chance(0.5) ? 1450ms : 2000ms;
  const bool has_ladder = random.chance(0.5);
  splicer.set_least_delay(least);
  std::array sources{Source{}, Source{.is_mesh = true, .changes = kBegin + 2s}};
  for (Instant now = kBegin; now < kEnd; now += kStep) {
    json line{{"now", ms_of(now)},
              {"leastMs", to_ms(least)},
              {"segments", json::array()},
              {"played", json::array()}};
    for (Source& source : sources) {
      if (now >= source.changes) source.change(now, splicer, has_ladder, random);
      source.deliver(now, splicer, line["segments"]);
    }
    splicer.advance(now);
    for (const ViewerEvent& event : std::exchange(events, {}))
      line["played"].push_back({std::get<Played>(event).segment.id, std::get<Played>(event).rung});
    const auto wanted = splicer.wanted(now);
    line["wanted"] = wanted ? wanted->first : 0;
    line["meshSuffices"] = splicer.mesh_suffices(now);
    std::cout << line << '\n';
  }
}

void trace_rungs(Random& random) {
  RungChoice choice{0};
  choice.set_ladder({{"a", 1080, Rate::kbps(6000)},
                     {"b", 720, Rate::kbps(2500)},
                     {"c", 360, Rate::kbps(600)},
                     {"audio", 0, Rate::kbps(100)}},
                    kTopRung);
  Downlink downlink;
  Duration queue{};
  std::int64_t bytes = 0;
  for (Instant now = kBegin; now < kEnd + 4min; now += 5 * kStep) {
    if (random.chance(queue > 0ms ? 0.05 : 0.005)) {
      queue = queue > 0ms ? 0ms : random.between(50ms, Duration{600ms});
      bytes = 1000 + 2 * std::int64_t{random.below(20'000)};
    }
    const Duration left = random.between(0ms, Duration{2s});
    const bool holds = random.chance(0.002);
    downlink.note_clock(now, now - queue);
    downlink.note_bytes(now, bytes);
    const auto bandwidth = downlink.bandwidth(now);
    const bool overfills = bandwidth && choice.note_bandwidth(now, choice.wanted(), *bandwidth, left);
    if (holds) choice.hold(now);
    choice.advance(now, choice.wanted());
    std::cout << json{{"now", ms_of(now)},      {"queueMs", to_ms(queue)},
                      {"bytes", bytes},         {"leftMs", to_ms(left)},
                      {"holds", holds},         {"isFull", bandwidth.has_value()},
                      {"overfills", overfills}, {"options", choice.options()}}
              << '\n';
  }
}

}  // namespace
}  // namespace mixcast::lab::web

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): an exception fails the test.
  if (argc != 3) return 2;
  mixcast::Random random{std::stoull(argv[2])};
  (std::string_view{argv[1]} == "splicer" ? mixcast::lab::web::trace_splicer
                                          : mixcast::lab::web::trace_rungs)(random);
}
