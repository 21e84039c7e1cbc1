#include "origin/failover/host/driver.h"

#include <fstream>

#include "base/crypto/hex.h"
#include "platform/net/socket_address.h"

namespace mixcast::standby {
namespace {

constexpr Duration kInspectionPeriod = 250ms;
// A standby that gets no copies, as before the show, finds out about its disk by itself.
constexpr Duration kProbePeriod = 1s;
constexpr Duration kHungDisk = 2s;
// Its presence says that this server has seen a record with the partners' tag.
constexpr const char* kTagMarker = "etcd-is-tagged";

}  // namespace

Address address_towards(const Address& partner, const Address& listen) {
  const Fd probe{::socket(partner.is_v4() ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  SocketAddress at = to_socket_address(partner, partner.is_v4());
  socklen_t size = sizeof at;
  if (!listen.is_wildcard() || ::connect(probe.get(), &at.any, size) != 0 ||
      getsockname(probe.get(), &at.any, &size) != 0)
    return listen;
  return {to_address(at).ip, listen.port};
}

std::vector<Address> others_among(const std::vector<Address>& partners, const Address& listen) {
  std::vector<Address> others;
  for (const Address& each : partners) {
    if (address_towards(each, listen) != each && std::ranges::count(others, each) == 0)
      others.push_back(each);
  }
  return others;
}

Result<std::unique_ptr<Driver>> Driver::open(const Config& config, const EventKey& key, const Address& listen,
                                             const Path& data, const Retention& retention,
                                             KeeperThread& keeper) {
  auto etcd = Etcd::open(config.etcd);
  if (!etcd) return fail("--etcd: {}", etcd.error());
  std::unique_ptr<Driver> driver{new Driver{std::move(*etcd), key, data, retention}};
  return Links::open(listen, partner_key(key, "copies"), driver->mailbox_).map([&](Links links) {
    driver->links_.emplace(std::move(links));
    driver->spares_.emplace(data, config.partners, keeper, *driver->links_);
    return std::move(driver);
  });
}

Driver::Driver(Etcd etcd, const EventKey& key, const Path& data, const Retention& retention)
    : etcd_(std::move(etcd)),
      etcd_key_("/mixcast/" + to_hex(key.channel)),
      record_key_(partner_key(key, "record")),
      tag_marker_(data / kTagMarker),
      wants_tag_(access(tag_marker_.c_str(), F_OK) == 0),
      library_(data, retention, mailbox_) {}

void Driver::deliver(Instant now, Member& member) {
  for (Input& input : mailbox_.take()) {
    if (std::holds_alternative<Room>(input)) {
      next_inspection_ = now + kInspectionPeriod;
      inspection_due_ = kNever;
    }
    if (std::holds_alternative<WasWritten>(input)) next_probe_ = now + kProbePeriod;
    if (!spares_->copier().takes(now, input)) member.handle(now, std::move(input));
  }
  if (now > inspection_due_) {
    inspection_due_ = kNever;
    member.handle(now, Room{false});
  }
}

void Driver::dispatch(Instant now, Member& member) {
  if (now >= next_inspection_) {
    next_inspection_ = kNever;
    const bool probe = now >= next_probe_ && member.state().role == Role::kStandby;
    if (probe) {
      next_probe_ = now + kProbePeriod;
      inspection_due_ = now + kHungDisk;
    }
    library_.inspect(probe);
  }
  if (const auto read = scrubber_.poll(now, member.copier().shelf().offered())) library_.carry_out(*read);
  // Only an origin's uplink is busy. Its segments catch up first.
  std::optional<Rate> rate = member.state().acts() ? member.copy_rate(now) : std::nullopt;
  if (rate && member.find(now, [](const State& each) { return !each.receipt.level; }) != nullptr)
    rate->bits_per_second /= 16;
  spares_->advance(now, member.wants_end(), rate);
  member.note_input_copied(!spares_->copier().is_on_one_disk(now));
  const auto route = [&]<typename Kind>(Kind& output) {
    if constexpr (std::is_same_v<Kind, EtcdCall>) {
      carry_out(output);
    } else if constexpr (requires { library_.carry_out(output); }) {
      library_.carry_out(std::move(output));
    } else {
      links_->carry_out(std::move(output));
    }
  };
  while (auto output = member.poll(now)) std::visit(route, *output);
}

// A record that no partner has written counts as none, as if etcd had been wiped. Earlier versions wrote no
// tag, and their record may be all that shows this disk to be behind. So it counts until the first tag.
Result<Record> Driver::record_in(const Etcd::Entry& entry) {
  if (entry.revision == 0) return Record{};
  const bool has_tag = without_tag(record_key_, entry.value).has_value();
  if (has_tag && !std::exchange(wants_tag_, true)) std::ofstream{tag_marker_}.close();
  return parse_record(entry.value).map([&](Record record) {
    if (wants_tag_ && !has_tag) record = {};
    record.revision = entry.revision;
    return record;
  });
}

void Driver::carry_out(const EtcdCall& call) {
  etcd_worker_.post([this, swap = call.swap](const std::stop_token& stop) {
    if (stop.stop_requested()) return;
    const auto entry =
        etcd_.compare_and_swap(etcd_key_, {with_tag(record_key_, to_text(swap)), swap.revision}, etcd_value_);
    if (entry) etcd_value_ = entry->value;
    mailbox_.put(EtcdAnswer{entry.and_then(std::bind_front(&Driver::record_in, this))});
  });
}

}  // namespace mixcast::standby
