// An encoder is restarted once, and each of its two RTMP connections is down once, at random times. One
// server always has the show, so every export must be exact, and succeed. SEED and ROUNDS choose other and
// more days.

#include "base/random.h"
#include "media/restamp.h"
#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

// A picture or a frame of audio.
struct Message {
  Duration sent{};
  Bytes packets;

  [[nodiscard]] TsPacket head() const { return TsPacket{ByteView{packets}.first(kTsPacketBytes)}; }
  [[nodiscard]] bool is_keyframe() const { return head().pid() == kVideoPid && head().random_access(); }
};

std::vector<Message> messages_of(const Bytes& stream) {
  std::vector<Message> messages;
  for (Duration sent{}; const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() != kVideoPid && packet.pid() != kSoundPid) continue;
    sent = std::max(sent, joiner::duration_of(packet.dts().value_or(0)));
    if (packet.starts_unit()) messages.push_back({sent});
    std::ranges::copy(packet.bytes(), std::back_inserter(messages.back().packets));
  }
  return messages;
}

// As the ingest packs one connection.
void connect(std::span<const Message> messages, std::int64_t shift, Duration start, std::vector<Cut>& input) {
  std::map<int, int> counters;
  for (const Message& message : messages) {
    const bool has_tables = message.is_keyframe() || &message == messages.data();
    Bytes media = join({has_tables ? tables(kRemuxedStreamId) : Bytes{}, message.packets});
    for (ByteSpan rest = media; !rest.empty(); rest = rest.subspan(kTsPacketBytes)) {
      rest[3] = (rest[3] & 0xf0) | counters[TsPacket{rest.first(kTsPacketBytes)}.pid()]++ % 16;
      shift_timestamps(rest.first(kTsPacketBytes), shift);
    }
    input.push_back({Instant{kShowBegins.time_since_epoch() + start + message.sent}, message.is_keyframe(),
                     media.size(), media});
  }
}

class Outages : public ::testing::TestWithParam<const char*> {
 protected:
  struct Part {
    std::span<const Message> messages;
    Duration start{};
  };

  std::vector<Cut> input_without(std::span<const Part> parts, Duration from, Duration to) {
    std::vector<Cut> input;
    const Duration lag = random.between(0ms, 100ms);
    for (const auto& [messages, start] : parts) {
      const auto down = std::ranges::lower_bound(messages, from - start, {}, &Message::sent);
      auto up = std::ranges::lower_bound(messages, to - start, {}, &Message::sent);
      if (random.chance(0.7)) up = std::ranges::find_if(up, messages.end(), &Message::is_keyframe);
      connect({messages.begin(), down}, 0, start + lag, input);
      if (up == messages.end()) continue;
      const std::array<std::int64_t, 3> shifts{0, 7200, -up->head().dts().value_or(0)};
      connect({up, messages.end()}, shifts[random.below(3)], start + lag, input);
    }
    return input;
  }

  Servers::Export day_of(std::span<const Part> parts) {
    const Duration end = parts.back().start + parts.back().messages.back().sent;
    const Duration middle = random.between(6s, end - 6s);
    const Duration second = random.between(middle + 2s, end - 1s);
    std::array outages{std::pair{random.between(2s, middle - 1s), middle - 500ms},
                       std::pair{second, second + random.between(100ms, 8s)}};
    if (random.chance(0.5)) std::swap(outages[0], outages[1]);
    const std::vector<Cut> first = input_without(parts, outages[0].first, outages[0].second);
    const Duration replaced = random.chance(0.7) ? outages[0].first + 100ms : random.between(2s, end - 1s);
    const auto published =
        std::ranges::lower_bound(first, Instant{kShowBegins.time_since_epoch() + replaced}, {}, &Cut::born);
    Servers servers;
    servers.act(first);
    if (published != first.end()) servers.depose_after(static_cast<int>(published - first.begin()));
    servers.act(input_without(parts, outages[1].first, outages[1].second));
    return servers.exported();
  }

  Random random{static_cast<std::uint64_t>(setting("SEED", 1))};
};

TEST_P(Outages, CostTheExportNothing) {
  const std::vector<Message> one = messages_of(encode({.audio = GetParam()}));
  const std::vector<Message> other =
      messages_of(encode({"testsrc=s=160x90:r=25", GetParam(), "-c:v libx264 -b:v 300k -c:a aac -b:a 80k"}));
  for (int round = 0; round < setting("ROUNDS", 40); ++round) {
    const std::span first = std::span{one}.first(500 + random.below(300));
    const std::array parts{Part{first}, Part{std::span{other}.first(500 + random.below(300)),
                                             first.back().sent + random.between(200ms, 4s)}};
    std::vector<Cut> sent;
    for (const Part& part : parts) connect(part.messages, 0, part.start, sent);
    const Servers::Export result = day_of(parts);
    EXPECT_FALSE(result.fails) << "round " << round;
    EXPECT_EQ(differences(essence_of(result.stream, false), essence_of(bytes_of(sent), false)), "")
        << "round " << round;
  }
}

INSTANTIATE_TEST_SUITE_P(, Outages, ::testing::Values(kNoise, "anullsrc=r=48000:cl=mono"),
                         [](const auto& each) { return each.index == 0 ? "Noise" : "Silence"; });

}  // namespace
}  // namespace mixcast::testing
