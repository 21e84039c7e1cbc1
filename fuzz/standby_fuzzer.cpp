// What an origin parses from its partners and from etcd. Whatever parses is encoded to the same thing again,
// and a member takes any sequence of it without a crash.
#include <fuzzer/FuzzedDataProvider.h>

#include "origin/failover/member.h"

using namespace mixcast;
using namespace mixcast::standby;

namespace {

const Address kPartner = Address::v4(2, 7700);

void take_copy_message(Instant now, Member& member, LinkId link, const Bytes& bytes) {
  const auto to_bytes = [](const auto& each) { return encode(each); };
  if (const auto message = decode_copy_message(bytes)) {
    const Bytes again = std::visit(to_bytes, *message);
    MIXCAST_CHECK(std::visit(to_bytes, decode_copy_message(again).value()) == again);
  }
  member.handle(now, LinkMessage{link, bytes});
}

// It gets a true tag, or the parser would never run.
void take_heartbeat(Instant now, Member& member, Bytes bytes) {
  static const Key key = partner_key({}, "heartbeats");
  const Tag tag = real_crypto().mac(key, bytes);
  bytes.insert(bytes.end(), tag.begin(), tag.end());
  std::array<std::uint8_t, kMaxDatagram> buffer;
  if (const auto heartbeat = decode(key, bytes))
    MIXCAST_CHECK(decode(key, ByteSpan{buffer}.first(encode(key, *heartbeat, buffer))).value().state.stored ==
                  heartbeat->state.stored);
  member.handle_datagram(now, {kPartner, bytes, now});
}

Result<Record> record_in(const Bytes& bytes) {
  const Result<Record> record = parse_record(std::string{bytes.begin(), bytes.end()});
  MIXCAST_CHECK(!record || parse_record(to_text(*record)) == record);
  return record;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input{data, size};
  Instant now{};
  Member member{now,
                {.address = Address::v4(1, 7700), .partners = {kPartner}, .copy_rate = Rate::kbps(100)},
                MemberId{1}};
  member.handle(now, Stock{Numbers{from_to(10, 1000)}});
  member.handle(now, Room{true});
  Result<Record> record;
  while (input.remaining_bytes() > 0) {
    now += input.ConsumeIntegral<std::uint8_t>() * 4ms;
    const int kind = input.ConsumeIntegralInRange(0, 3);
    const Bytes bytes = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>());
    if (kind == 0) take_heartbeat(now, member, bytes);
    if (kind == 1 || kind == 2) take_copy_message(now, member, static_cast<LinkId>(kind), bytes);
    if (kind == 3) record = record_in(bytes);

    member.advance(now, {.has_clock = true, .reached_audience = now, .last_input = now});
    while (const auto output = member.poll(now)) {
      if (std::holds_alternative<EtcdCall>(*output)) member.handle(now + 1ms, EtcdAnswer{record});
      if (std::holds_alternative<Write>(*output)) member.handle(now, WasWritten{});
      if (const Read* read = std::get_if<Read>(&*output)) member.handle(now, WasRead{*read});
      if (std::holds_alternative<EtcdCall>(*output)) break;
    }
    std::ignore = member.status(now);
  }
  return 0;
}
