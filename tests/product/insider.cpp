// insider NAME CHANNEL TRACKER THIRD_PARTY SITE...: the attacks of strangers_test.mjs that need the event's
// link, from those addresses. Like attacks.mjs it runs until it is stopped, and prints its traffic once a
// second: the IP bytes that it has sent, and those that the third party has got. "carrier" and "newcomers"
// are honest, and end by themselves.
#include <fmt/core.h>
#include <poll.h>
#include <sys/resource.h>

#include <deque>
#include <list>
#include <map>
#include <thread>

#include "base/crypto/hex.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"
#include "protocol/link/links.h"
#include "protocol/link/site.h"
#include "protocol/link/timing.h"
#include "protocol/tracking/client/tracker_client.h"
#include "protocol/webrtc/dtls.h"
#include "protocol/webrtc/signals.h"
#include "protocol/wire/codec.h"
#include "tests/rtc/caller.h"

namespace mixcast {
namespace {

using Buffer = std::array<std::uint8_t, kMaxDatagram>;

struct Siege {
  ChannelId channel;
  Address tracker;
  Address third_party;
  std::vector<Address> sites;
};

constexpr int kFirstVictimPort = 6000, kVictimPorts = 256;

Address victims_port(const Siege& siege, std::uint64_t number) {
  return {siege.third_party.ip, static_cast<std::uint16_t>(kFirstVictimPort + number % kVictimPorts)};
}

class Socket {
 public:
  static inline std::int64_t sent = 0;  // By all.

  explicit Socket(const Address& address) : fd_(socket(AF_INET, SOCK_DGRAM, 0)) {
    const SocketAddress own = to_socket_address(address, true);
    MIXCAST_CHECK(bind(fd_.get(), &own.any, sizeof own) == 0);
  }

  void send(const Address& to, ByteView bytes) const {
    const SocketAddress address = to_socket_address(to, true);
    sendto(fd_.get(), bytes.data(), bytes.size(), 0, &address.any, sizeof address);
    sent += std::ssize(bytes) + to.header_bytes();
  }
  std::optional<Datagram> receive(Buffer& buffer, Duration patience = 0ms) const {
    pollfd readable{fd_.get(), POLLIN};
    if (poll(&readable, 1, static_cast<int>(patience / 1ms)) <= 0) return std::nullopt;
    SocketAddress from{};
    socklen_t length = sizeof from;
    const ssize_t size = recvfrom(fd_.get(), buffer.data(), buffer.size(), 0, &from.any, &length);
    return Datagram{to_address(from), ByteSpan{buffer}.first(size), host_now()};
  }
  // For a Links or a TrackerClient.
  void send_for(auto& part) const {
    part.handle_wakeup(host_now());
    for (Buffer buffer; const auto out = part.poll_transmit(host_now(), buffer);)
      send(out->to, {buffer.data(), out->size});
  }
  [[nodiscard]] Address address() const {
    SocketAddress own{};
    socklen_t length = sizeof own;
    getsockname(fd_.get(), &own.any, &length);
    return to_address(own);
  }

 private:
  Fd fd_;
};

TrackerClient new_client(const Siege& siege) {
  const Seed seed = fresh_seed();
  return {host_now(), real_crypto(), siege.channel, {siege.tracker}, PeerId{Reader{seed}.u64()}, seed};
}

std::optional<Candidates> poll_candidates(TrackerClient& client) {
  std::optional<Candidates> newest;
  while (const auto news = client.poll_news()) {
    if (const auto* candidates = std::get_if<Candidates>(&*news)) newest = *candidates;
  }
  return newest;
}

// Calls `step` again and again. `done` is whatever it counts as its successes.
[[noreturn]] void repeat(const Siege& siege, const std::function<void(std::int64_t& done)>& step) {
  std::list<Socket> victims;
  for (int n = 0; n < kVictimPorts; ++n) victims.emplace_back(victims_port(siege, n));
  std::int64_t got = 0, done = 0;
  for (Instant next_report = host_now();; std::this_thread::sleep_for(200us)) {
    step(done);
    if (host_now() < next_report) continue;
    next_report += 1s;
    for (const Socket& victim : victims) {
      for (Buffer buffer; const auto datagram = victim.receive(buffer);)
        got += std::ssize(datagram->bytes) + datagram->from.header_bytes();
    }
    fmt::print("{{\"sent\":{},\"got\":{},\"done\":{}}}\n", Socket::sent, got, done);
    std::fflush(stdout);
  }
}

// The native hosts that the tracker offers to a joiner.
std::vector<Contact> find_hosts(const Siege& siege) {
  const Socket socket{siege.sites.front()};
  TrackerClient client = new_client(siege);
  std::vector<Contact> hosts;
  for (const Instant end = host_now() + 500ms; hosts.empty() || host_now() < end;
       std::this_thread::sleep_for(1ms)) {
    socket.send_for(client);
    for (Buffer buffer; const auto datagram = socket.receive(buffer);)
      client.handle_datagram(host_now(), *datagram);
    for (const Contact& host : poll_candidates(client).value_or(Candidates{}).contacts) {
      if (!host.address.browser && std::ranges::count(hosts, host) == 0) hosts.push_back(host);
    }
  }
  return hosts;
}

// A host that links to all others, and does so again whenever its links are as old as `life`.
struct Guise {
  explicit Guise(const Address& site) : socket(site) {}

  // Returns how many links have opened.
  int step(const Siege& siege, const std::vector<Contact>& hosts, Duration life) {
    const Instant now = host_now();
    if (now >= ends) {
      links.emplace(real_crypto(), LinkConfig{siege.channel, 32, key}, fresh_seed());
      open.clear();
      ends = now + life;
    }
    for (const Contact& host : hosts) links->dial(now, host);
    const std::size_t before = open.size();
    for (Buffer buffer; const auto datagram = socket.receive(buffer);) {
      std::ignore = links->handle_datagram(now, *datagram);
      if (const auto opened = links->poll_opened()) open.push_back(opened->link);
    }
    socket.send_for(*links);
    return static_cast<int>(open.size() - before);
  }
  void tell_all(const std::vector<wire::Message>& messages) {
    for (const LinkId link : open) {
      Buffer buffer;
      Writer out{ByteSpan{buffer}.subspan(kLinkHeaderBytes)};
      out.u16(wire::stamp_of(host_now()));
      for (const wire::Message& message : messages) wire::write(out, message);
      const Transmit sealed = links->seal(link, buffer, out.size());
      socket.send(sealed.to, {buffer.data(), sealed.size});
    }
  }

  Socket socket;
  Key key = fresh_seed();
  std::optional<Links> links;
  std::vector<LinkId> open;
  Instant ends = kLongAgo;
};

// Takes more links than a viewer has, if the sites may, and renews each before it would count as idle.
void fill_tables(const Siege& siege) {
  const std::vector<Contact> hosts = find_hosts(siege);
  std::list<Guise> guises;
  for (std::size_t n = 0; n < std::min<std::size_t>(siege.sites.size() * linking::kMaxPerSite, 48); ++n)
    guises.emplace_back(siege.sites[n % siege.sites.size()]);
  repeat(siege, [&](std::int64_t& opened) {
    for (Guise& guise : guises) opened += guise.step(siege, hosts, 1100ms);
    std::this_thread::sleep_for(5ms);
  });
}

// Names the third party in as many introductions and leads as a neighbor takes, in as few bytes as it can.
void give_false_leads(const Siege& siege) {
  std::vector<Contact> hosts = find_hosts(siege);
  // The origin follows no leads.
  std::erase_if(hosts, [&](const Contact& host) { return host.address == siege.tracker; });
  std::list<Guise> guises{siege.sites.begin(), siege.sites.end()};
  Instant next = host_now();
  std::uint64_t named = 0;
  const auto victim = [&] { return Contact{victims_port(siege, ++named), PeerId{named}}; };
  repeat(siege, [&](std::int64_t& opened) {
    for (Guise& guise : guises) opened += guise.step(siege, hosts, 1h);
    if (host_now() < next) return;
    next += 500ms;
    // A few at a time, since a host punches toward only so many addresses at once.
    for (std::size_t turn = 0; turn < std::min<std::size_t>(guises.size(), 4); ++turn) {
      guises.splice(guises.end(), guises, guises.begin());
      std::vector<wire::Message> lies;
      for (int n = 0; n < 10; ++n) lies.emplace_back(wire::Introduction{victim()});
      for (wire::Lane lane = 0; lane < 3; ++lane) lies.emplace_back(wire::Lead{lane, victim()});
      guises.back().tell_all(lies);
    }
  });
}

// Members ask the tracker for candidates 3,000 times a second, which would draw all of a small uplink.
void ask_for_candidates(const Siege& siege) {
  std::deque<std::pair<Socket, tracking::Cookie>> members;
  for (std::size_t n = 0; n < 400; ++n)
    members.emplace_back(siege.sites[n % siege.sites.size()], tracking::Cookie{});
  std::uint32_t asked = 0;
  Instant next = host_now();
  repeat(siege, [&](std::int64_t& answers) {
    for (Buffer buffer; next < host_now(); next += 333us) {
      auto& [socket, cookie] = members[++asked % members.size()];
      while (const auto datagram = socket.receive(buffer)) {
        const auto message = tracking::decode(siege.channel, datagram->bytes);
        if (const auto* reply = message ? std::get_if<tracking::Reply>(&*message) : nullptr)
          cookie = reply->cookie;
        ++answers;
      }
      const tracking::Request request{
          .cookie = cookie, .id = PeerId{asked % members.size()}, .wants_candidates = true};
      socket.send(siege.tracker, {buffer.data(), tracking::encode(siege.channel, request, buffer)});
    }
  });
}

// 1,000 joiners' requests and 1,000 browsers' checks a second, which is half of a small line. One in ten is
// from a site, and the others each from a new address in 100.64.0.0/10.
void forge_requests(const Siege& siege) {
  Buffer request;
  const std::size_t request_size =
      tracking::encode(siege.channel, tracking::Request{.wants_candidates = true, .padded = true}, request);
  std::array<std::uint8_t, 80> check{0, 1, 0, 60, 0x21, 0x12, 0xa4, 0x42};
  check[21] = 6;
  check[23] = 56;
  std::uint32_t sent = 0;
  Instant next = host_now();
  repeat(siege, [&](std::int64_t& done) {
    for (; next < host_now(); next += 1ms, ++done) {
      const Socket socket{++sent % 10 == 0 ? siege.sites[sent / 10 % siege.sites.size()]
                                           : Address::v4(0x6440'0000 + sent % 0x40'0000, 0)};
      socket.send(siege.tracker, {request.data(), request_size});
      socket.send(siege.tracker, check);
    }
  });
}

// A made-up browser's channel to the tracker.
class Browser {
 public:
  explicit Browser(const Siege& siege, const Address& site) : siege_(siege), socket_(site) {}

  // Nothing if the tracker falls silent first.
  std::optional<Candidates> join() {
    for (int flight = 0; SSL_is_init_finished(caller_->ssl.get()) == 0; ++flight) {
      if (flight == 8 || !exchange()) return std::nullopt;
    }
    write(rtc::init_packet(1));
    // The first answer has candidates, but only the echo of its cookie makes a member.
    TrackerClient client = new_client(siege_);
    for (int request = 0; request < 2; ++request) {
      client.handle_wakeup(host_now());
      for (Buffer buffer; const auto out = client.poll_transmit(host_now(), buffer);)
        say({buffer.data(), out->size});
      if (!hears(is_tracker_datagram)) return std::nullopt;
      for (Bytes& message : std::exchange(caller_->messages, {}))
        client.handle_datagram(host_now(), {siege_.tracker, message, host_now()});
    }
    return poll_candidates(client);
  }
  void say(ByteView message, std::uint8_t flags = rtc::kWhole) {
    write(rtc::data_packet(caller_->tsn++, message, flags));
  }
  // Whether the tracker passes its calls on, which it does only for a member.
  bool can_call(Browser& other) {
    Address callee = other.socket_.address();
    callee.browser = true;
    say(rtc::write_signal(rtc::Signal::kPassOn, {callee, bytes_of("hello")}));
    return other.hears(rtc::is_signal);
  }
  // Whether a message of that kind comes before the tracker falls silent.
  bool hears(bool (*is_wanted)(ByteView)) {
    while (std::ranges::none_of(caller_->messages, is_wanted)) {
      if (!exchange()) return false;
    }
    return true;
  }
  // From now on it can only keep the channel alive.
  void fall_silent() { caller_.reset(); }
  void keep_alive() const {
    socket_.send(siege_.tracker, std::array<std::uint8_t, 20>{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42});
  }

 private:
  void write(const Bytes& packet) {
    SSL_write(caller_->ssl.get(), packet.data(), static_cast<int>(packet.size()));
    flush();
  }
  void flush() {
    if (const Bytes out = caller_->take_output(); !out.empty()) socket_.send(siege_.tracker, out);
  }
  // Sends what is due, and waits for one datagram.
  bool exchange() {
    flush();
    Buffer buffer;
    const auto datagram = socket_.receive(buffer, 300ms);
    if (datagram && rtc::is_dtls(datagram->bytes)) caller_->receive(datagram->bytes);
    return datagram.has_value();
  }

  const Siege& siege_;
  Socket socket_;
  std::optional<rtc::Caller> caller_{Address{}};
};

// Joins as often as each site may, and on each channel begins messages that it never ends.
void hold_channels(const Siege& siege) {
  std::deque<Browser> held;
  std::size_t tries = 0, checked = 0;
  Instant next_check = host_now();
  repeat(siege, [&](std::int64_t& joined) {
    // Each one every five seconds.
    for (; !held.empty() && next_check < host_now(); next_check += Duration{5s} / std::ssize(held))
      held[++checked % held.size()].keep_alive();
    if (held.size() == 1000 * siege.sites.size()) return;
    Browser& browser = held.emplace_back(siege, siege.sites[++tries % siege.sites.size()]);
    if (!browser.join()) return held.pop_back();
    for (int piece = 0; piece < 6; ++piece) browser.say(Bytes(1300), rtc::kFirstPiece);
    browser.fall_silent();
    ++joined;
  });
}

// Calls every browser that the tracker names, with the third party as its own address.
void place_false_calls(const Siege& siege) {
  std::string fingerprint = "00";
  for (int n = 1; n < 32; ++n) fingerprint += ":00";
  const std::string victim = victims_port(siege, 0).to_string();
  const std::string call = fmt::format("Cuser {} {} {} {}", std::string(24, 'p'), fingerprint,
                                       victim.substr(0, victim.find(':')), kFirstVictimPort);
  std::size_t tries = 0;
  repeat(siege, [&](std::int64_t& answered) {
    Browser browser{siege, siege.sites[++tries % siege.sites.size()]};
    for (const Contact& fan : browser.join().value_or(Candidates{}).contacts) {
      if (fan.address.browser)
        browser.say(rtc::write_signal(rtc::Signal::kPassOn, {fan.address, bytes_of(call)}));
    }
    answered += browser.hears(rtc::is_signal);
  });
}

// Native viewers come one after another, and each must get a link to every host before its dials give up.
int link_as_newcomers(const Siege& siege) {
  const std::vector<Contact> hosts = find_hosts(siege);
  for (const Address& site : siege.sites) {
    Guise viewer{site};
    const Instant end = host_now() + linking::kStepTimeout;
    for (; viewer.open.size() < hosts.size() && host_now() < end; std::this_thread::sleep_for(1ms))
      viewer.step(siege, hosts, 1h);
    fmt::print("{} of {} hosts took a link\n", viewer.open.size(), hosts.size());
    if (viewer.open.size() < hosts.size()) return 1;
    viewer.tell_all({wire::Goodbye{}});
    std::this_thread::sleep_for(300ms);
  }
  return 0;
}

// Three hundred fans behind one address join, and stay. Like a page, each tries again if it gets no answer.
int join_as_carrier(const Siege& siege) {
  constexpr int kFans = 300, kMostTries = kFans + kFans / 10;
  std::deque<Browser> fans;
  for (int tries = 0; fans.size() < kFans && tries < kMostTries; ++tries) {
    if (!fans.emplace_back(siege, siege.sites.front()).join()) fans.pop_back();
    for (std::size_t n = tries % 20; n < fans.size(); n += 20) fans[n].keep_alive();
  }
  int members = 0;
  for (std::size_t n = 0; n < fans.size(); ++n) {
    Browser& next = fans[(n + 1) % fans.size()];
    if (!fans[n].can_call(next) && !fans[n].can_call(next)) break;
    ++members;
  }
  fmt::print("{} of {} fans are in\n", members, kFans);
  return members == kFans ? 0 : 1;
}

}  // namespace
}  // namespace mixcast

int main(int count, char** words) {
  using namespace mixcast;
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  const auto host = [](const char* ip) {
    return Address{Address::parse(fmt::format("{}:1", ip)).value().ip};
  };
  Siege siege{from_hex(words[2]).value(), Address::parse(words[3]).value(), host(words[4])};
  for (int n = 5; n < count; ++n) siege.sites.push_back(host(words[n]));
  const std::string name = words[1];
  if (name == "newcomers") return link_as_newcomers(siege);
  if (name == "carrier") return join_as_carrier(siege);
  const std::map<std::string, void (*)(const Siege&)> attacks{
      {"links", fill_tables},      {"leads", give_false_leads}, {"requests", ask_for_candidates},
      {"forgers", forge_requests}, {"channels", hold_channels}, {"calls", place_false_calls}};
  attacks.at(name)(siege);
}
