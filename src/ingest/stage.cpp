#include "ingest/stage.h"

#include "media/ts_packet.h"
#include "process/pipe.h"

namespace mixcast::ingest {
namespace {

constexpr std::string_view kTaken = "another encoder is already publishing";

bool begins_with_packet(ByteView bytes) {
  return bytes[0] == kTsSyncByte && (bytes.size() == kTsPacketBytes || bytes[kTsPacketBytes] == kTsSyncByte);
}

// Leaves in `bytes` what may yet become a packet.
Bytes take_whole_packets(Bytes& bytes) {
  Bytes packets;
  ByteView rest = bytes;
  while (rest.size() >= kTsPacketBytes) {
    const bool whole = begins_with_packet(rest);
    if (whole) packets.insert(packets.end(), rest.begin(), rest.begin() + kTsPacketBytes);
    rest = rest.subspan(whole ? kTsPacketBytes : 1);
  }
  bytes = Bytes{rest.begin(), rest.end()};
  return packets;
}

}  // namespace

void tell(std::string_view line) { fmt::print(stderr, "{}\n", line); }

void tell_refusal(std::string_view who, std::string_view why) {
  tell(fmt::format("refused {}: {}", who, why));
}

Stage::Turn::Turn(Stage& stage, std::string who) : stage_(stage), who_(std::move(who)) {
  tell(fmt::format("{} is publishing", who_));
}

Stage::Turn::~Turn() {
  tell(fmt::format("{} has stopped publishing", who_));
  stage_.taken_ = false;
}

void Stage::Turn::write(ByteView bytes) {
  partial_.insert(partial_.end(), bytes.begin(), bytes.end());
  write_all(STDOUT_FILENO, take_whole_packets(partial_));
}

std::unique_ptr<Stage::Turn> Stage::claim(const std::string& who) {
  if (!taken_.exchange(true)) return std::make_unique<Turn>(*this, who);
  tell_refusal(who, kTaken);
  return nullptr;
}

bool Stage::turns_away(const std::string& who) const {
  const bool taken = taken_;
  if (taken) tell_refusal(who, kTaken);
  return taken;
}

}  // namespace mixcast::ingest
