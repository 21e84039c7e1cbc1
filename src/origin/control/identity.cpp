#include "origin/control/identity.h"

#include "base/crypto/hex.h"
#include "origin/archive/disk.h"
#include "origin/archive/key_file.h"
#include "platform/net/route.h"

namespace mixcast {
namespace {

std::string without_port(const std::string& address) { return address.substr(0, address.rfind(':')); }

bool has_port(const std::string& name) { return name.find(':') != std::string::npos && !name.ends_with(']'); }

std::string given_name(const BroadcastOptions& options) {
  const std::string& given = options.public_name;
  return has_port(given) ? given : fmt::format("{}:{}", given, options.origin.listen.port);
}

// A link that names a local address is for the local network, and wants no port opened to the world.
PortForwarding forward_ports(const BroadcastOptions& options) {
  const Address& listen = options.origin.listen;
  const Address named =
      options.public_name.empty() ? Address::v4(0, 0) : resolve(given_name(options)).value_or(Address{});
  if (!options.port_mapping || !guess_own_address(listen).is_private() || !named.is_v4() ||
      named.is_private() || named.is_loopback())
    return {};
  return {listen.port, options.page.web.listen.value_or(listen).port};
}

std::string public_name_of(const BroadcastOptions& options, const PortForwarding& mapping) {
  if (!options.public_name.empty()) return given_name(options);
  const Address guess = mapping.await_outer().value_or(guess_own_address(options.origin.listen));
  if (guess.is_private()) {
    warn(fmt::format(
        "this link works on the local network only. For the internet, forward UDP and TCP port {} to this "
        "machine and give --public with your public address or name",
        guess.port));
  }
  return guess.to_string();
}

Result<EventKey> make_or_read_key(const Path& path) {
  std::error_code ignored;  // What cannot be done shows in the next step.
  // An empty file is what a first start on a full disk leaves.
  if (std::filesystem::exists(path, ignored) && !std::filesystem::is_empty(path, ignored))
    return read_key_file(path);
  if (Disk disk; !create_folders(path.parent_path(), disk))
    return fail_errno("cannot create {}", path.parent_path().string());
  return create_key_file(path);
}

std::string secret_for(const EventKey& key, std::string_view purpose) {
  Seed seed;
  std::ranges::copy_n(key.secret.begin(), seed.size(), seed.begin());
  const Seed derived = real_crypto().derive(seed, purpose);
  return to_hex(ByteView{derived}.first(12));
}

}  // namespace

Result<> look_up_names(BroadcastOptions& options) {
  if (options.public_name.find('/') != std::string::npos)
    return fail("--public: give only a name or an address, such as live.example.org");
  if (const auto own = options.public_name.empty() ? Address{} : resolve(given_name(options)); !own)
    return fail("--public: {}", own.error());
  std::vector<Address>& trackers = options.config.event.trackers;
  for (const std::string& name : options.tracker_names) {
    if (port_of(name).value_or(0) == 0) return fail("--tracker: '{}' is not HOST:PORT", name);
    // A spare must not keep the show from starting. It stays in the link.
    const auto tracker = resolve(name);
    if (!tracker) warn(fmt::format("--tracker: {}; going on without it", tracker.error()));
    if (tracker && std::ranges::count(trackers, *tracker) == 0) trackers.push_back(*tracker);
  }
  return {};
}

Result<Identity> establish_identity(const BroadcastOptions& options) {
  PortForwarding mapping = forward_ports(options);
  const std::string name = public_name_of(options, mapping);
  const auto addresses = addresses_of(name);
  if (!addresses) return fail("--public: {}", addresses.error());
  if (options.origin.listen.is_v4() && !addresses->back().is_v4())
    warn(
        "--public has an IPv6 address, but fans who have only IPv6 cannot join unless --listen is [::]:PORT");
  return make_or_read_key(options.origin.key_file).map([&](const EventKey& key) {
    EventLink link{.trackers = {name}, .channel = key.channel};
    std::ranges::copy(options.tracker_names, std::back_inserter(link.trackers));
    return Identity{
        .key = key,
        .stream_key = options.stream_key.empty() ? secret_for(key, "stream key") : options.stream_key,
        .stream_id = secret_for(key, "stream id").substr(0, 12),
        .control_token = options.api_token.empty() ? secret_for(key, "control room") : options.api_token,
        .host = without_port(name),
        .address = addresses->front(),
        .link = link,
        .mapping = std::move(mapping)};
  });
}

}  // namespace mixcast
