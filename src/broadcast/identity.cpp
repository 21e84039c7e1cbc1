#include "broadcast/identity.h"

#include <ifaddrs.h>
#include <net/if.h>

#include "archive/key_file.h"
#include "crypto/hex.h"
#include "net/socket_address.h"

namespace mixcast {
namespace {

std::string without_port(const std::string& address) { return address.substr(0, address.rfind(':')); }

bool has_port(const std::string& name) { return name.find(':') != std::string::npos && !name.ends_with(']'); }

// A public address if this machine has one, else its first on a local network.
Address guess_own_address(const Address& listen) {
  if (!listen.is_wildcard()) return listen;
  Address best = Address::loopback(listen.port);
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return best;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET ||
        (each->ifa_flags & IFF_RUNNING) == 0)
      continue;
    const Address found = to_address(each->ifa_addr);
    if (!found.is_loopback() && (best.is_loopback() || (best.is_private() && !found.is_private())))
      best.ip = found.ip;
  }
  freeifaddrs(first);
  return best;
}

std::string public_name_of(const BroadcastOptions& options) {
  const std::string& given = options.public_name;
  if (!given.empty())
    return has_port(given) ? given : fmt::format("{}:{}", given, options.origin.listen.port);
  const Address guess = guess_own_address(options.origin.listen);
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
  std::filesystem::create_directories(path.parent_path(), ignored);
  return std::filesystem::exists(path, ignored) ? read_key_file(path) : create_key_file(path);
}

std::string secret_for(const EventKey& key, std::string_view purpose) {
  Seed seed;
  std::ranges::copy_n(key.secret.begin(), seed.size(), seed.begin());
  const Seed derived = real_crypto().derive(seed, purpose);
  return to_hex(ByteView{derived}.first(12));
}

}  // namespace

Result<Identity> establish_identity(const BroadcastOptions& options) {
  const std::string name = public_name_of(options);
  const auto address = resolve(name);
  if (!address) return fail("--public: {}", address.error());
  return make_or_read_key(options.origin.key_file).map([&](const EventKey& key) {
    EventLink link{.trackers = {name}, .channel = key.channel};
    for (const Address& tracker : options.config.event.trackers) link.trackers.push_back(tracker.to_string());
    return Identity{
        .key = key,
        .stream_key = options.stream_key.empty() ? secret_for(key, "stream key") : options.stream_key,
        .control_token = secret_for(key, "control room"),
        .host = without_port(name),
        .address = *address,
        .link = link};
  });
}

std::vector<Handout> handouts_for(const Identity& identity, const std::string& page_link,
                                  const std::vector<Source>& sources) {
  const std::string& key = identity.stream_key;
  std::vector<Handout> handouts{{"Link to share", page_link}, {"Link for relays", identity.link.to_string()}};
  for (const Source& source : sources) {
    const Address& at = source.address;
    const std::string url =
        source.kind + "://" +
        (at.is_wildcard() ? fmt::format("{}:{}", identity.host, at.port) : at.to_string());
    if (source.kind == "rtmp")
      handouts.insert(handouts.end(), {{"OBS server", url + "/live"}, {"OBS stream key", key, key}});
    if (source.kind == "srt")
      handouts.push_back({"SRT address", fmt::format("{}?passphrase={}", url, key), key});
    if (source.kind == "udp") handouts.push_back({"UDP address", url + "?pkt_size=1316"});
  }
  return handouts;
}

void print_handouts(const std::vector<Handout>& handouts, const std::string& control_room) {
  std::string text = "\n";
  for (const Handout& handout : handouts) text += fmt::format("  {:16}{}\n", handout.label, handout.text);
  show(fmt::format("{}  {:16}{}\n\nViewers open the link in a browser, or run: mixcast watch LINK\n", text,
                   "Control room", control_room));
}

}  // namespace mixcast
