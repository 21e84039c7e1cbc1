#include "platform/net/resolve.h"

#include <netdb.h>

#include <algorithm>
#include <future>
#include <memory>
#include <thread>

#include "platform/net/route.h"
#include "platform/net/socket_address.h"
#include "platform/os/stop.h"
#include "platform/os/system.h"

namespace mixcast {
namespace {

bool is_host_name(const std::string& host) {
  const auto fits = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '.' || letter == '_';
  };
  // The resolver would read "10.1" as an address.
  return std::ranges::all_of(host, fits) && host.find_first_not_of("0123456789.") != std::string::npos;
}

}  // namespace

Result<std::vector<Address>> addresses_of(const std::string& host_and_port) {
  if (const auto literal = Address::parse(host_and_port)) return std::vector{*literal};
  const std::string host = host_and_port.substr(0, host_and_port.rfind(':'));
  const auto port = port_of(host_and_port);
  if (!port || !is_host_name(host))
    return fail("'{}' is not an address like example.org:7000, 192.0.2.1:7000 or [2001:db8::1]:7000",
                host_and_port);
  // RFC 6761. Without an /etc/hosts, the resolver would ask the network.
  if (host == "localhost") return std::vector{Address::loopback(*port)};
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &first); error != 0) {
    return fail("cannot look up {}: {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner{first, freeaddrinfo};
  std::vector<Address> all;
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next)
    all.push_back({to_address(each->ai_addr).ip, *port});
  std::ranges::stable_partition(all, &Address::is_v4);
  return all;
}

Result<Address> resolve(const std::string& host_and_port) {
  return addresses_of(host_and_port).map([](const std::vector<Address>& all) { return all.front(); });
}

Result<Address> resolve_to_reach(const std::string& host_and_port) {
  return addresses_of(host_and_port).map([](const std::vector<Address>& all) {
    const auto found = std::ranges::find_if(all, has_route_to);
    return found != all.end() ? *found : all.front();
  });
}

Result<std::vector<Address>> resolve_all(const std::vector<std::string>& names, Duration patience,
                                         Result<Address> (*look_up)(const std::string&)) {
  std::vector<std::shared_future<Result<Address>>> answers;
  for (const std::string& name : names) {
    std::packaged_task<Result<Address>()> task{[=] {
      leave_signals_to_others();
      return look_up(name);
    }};
    answers.push_back(task.get_future());
    std::thread{std::move(task)}.detach();  // A lookup cannot be cancelled.
  }
  const auto is_in = [](const auto& answer) { return answer.wait_for(0s) == std::future_status::ready; };
  const auto is_found = [&](const auto& answer) { return is_in(answer) && answer.get().has_value(); };
  const Instant until = host_now() + patience;
  while (!std::ranges::all_of(answers, is_in) &&
         (host_now() < until || std::ranges::none_of(answers, is_found)))
    std::this_thread::sleep_for(1ms);

  std::vector<Address> found;
  for (const auto& answer : answers) {
    if (is_found(answer) && std::ranges::count(found, *answer.get()) == 0) found.push_back(*answer.get());
  }
  if (found.empty()) return fail("{}", answers.empty() ? "no name is given" : answers.back().get().error());
  return found;
}

std::optional<std::uint16_t> port_of(const std::string& host_and_port) {
  const auto colon = host_and_port.rfind(':');
  if (colon == 0 || colon == std::string::npos) return std::nullopt;
  const auto address = Address::parse("0.0.0.0" + host_and_port.substr(colon));
  return address ? std::optional{address->port} : std::nullopt;
}

}  // namespace mixcast
