// The command that issues tickets, and the flags that ask for one or bring one.

#include "base/crypto/base64.h"
#include "cli/command.h"
#include "cli/settings.h"
#include "host/event_link.h"
#include "origin/archive/key_file.h"
#include "protocol/ticket/jwt.h"
#include "protocol/ticket/keys.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxKeyFileBytes = 4096;

struct TicketFlags {
  Path key_file;
  double valid_hours = 24;
  int count = 1;
  bool relay = false;
  std::string subject;
  std::string link;
};

std::string random_seat() {
  const Seed seed = fresh_seed();
  return to_base64url(ByteView{seed}.first(12));
}

Result<> check_link(const std::string& link, const ChannelId& channel) {
  if (link.empty()) return {};
  return EventLink::parse(link).and_then([&](const EventLink& parsed) -> Result<> {
    if (parsed.channel != channel) return fail("--link is for another event than --key");
    if (!parsed.ticket.empty()) return fail("--link has a ticket already");
    return {};
  });
}

Result<> issue(const TicketFlags& flags, const EventKey& event) {
  if (!ticket::is_writable_seat(flags.subject)) return fail("--subject is not UTF-8");
  const EventKey issuer = flags.relay ? event : ticket::own_issuer(real_crypto(), event);
  const EventTime expires = wall_clock() + from_seconds(flags.valid_hours * 3600);
  for (int i = 0; i < flags.count; ++i) {
    const std::string token =
        ticket::write_ticket(real_crypto(), issuer, event.channel,
                             {flags.subject.empty() ? random_seat() : flags.subject, expires, flags.relay});
    if (token.size() > ticket::kMaxTicketBytes) return fail("--subject is too long");
    if (std::puts((flags.link.empty() ? token : with_ticket(flags.link, token)).c_str()) == EOF)
      return fail_errno("cannot write to stdout");
  }
  if (std::fflush(stdout) != 0) return fail_errno("cannot write to stdout");
  return {};
}

}  // namespace

void add_ticket_command(CLI::App& app) {
  const auto flags = std::make_shared<TicketFlags>();
  CLI::App& command = *app.add_subcommand("ticket", "Print tickets for an event that runs with --tickets");
  command
      .add_option("--key", flags->key_file, "The event's secret key; by default the one that broadcast made")
      ->type_name("FILE");
  command.add_option("--valid-hours", flags->valid_hours, "When they expire, counted from now")
      ->type_name("HOURS")
      ->transform(decimal(0, 1e6))
      ->capture_default_str();
  CLI::Option* count = command.add_option("--count", flags->count, "How many, one a line")
                           ->type_name("N")
                           ->transform(decimal(1, 1e9));
  command
      .add_option("--subject", flags->subject,
                  "Whose it is. All tickets of one subject serve one viewer at a time. For --relay give the "
                  "edge's name, to revoke both at once")
      ->type_name("NAME")
      ->excludes(count);
  // Lets a relay's web site admit viewers. Off, since whoever holds such a ticket can let anyone in. Give it
  // only for your own relay. There is no gain to measure (journal/tickets.md has the design).
  command.add_flag("--relay", flags->relay,
                   "For a relay with --web, which can then let anyone in: keep it secret");
  command.add_option("--link", flags->link, "Print each as part of this link to the event")
      ->type_name("LINK");
  set_action(command, [flags] {
    return servers_key(flags->key_file).and_then(read_key_file).and_then([&](const EventKey& event) {
      return check_link(flags->link, event.channel).and_then([&] { return issue(*flags, event); });
    });
  });
}

void add_ticket_rule(CLI::App& command, AnnouncerConfig& event) {
  const auto name_issuer = [&](const std::string& path) {
    const auto key = read_file(path, kMaxKeyFileBytes).and_then([](const Bytes& text) {
      return ticket::read_issuer(std::string{text.begin(), text.end()});
    });
    if (!key) throw CLI::ValidationError{"--ticket-key", key.error()};
    event.ticket_issuer = *key;
  };
  // Only those with a ticket can watch, at no cost in delay beyond the noise (simulated). Off, since each fan
  // then needs a link of their own, and a tracker admits at most 5,000 a second. Turn it on for a paid or
  // private event (journal/tickets.md).
  command.add_flag("--tickets", event.own_tickets, "Watching needs a ticket from 'mixcast ticket'");
  // The same gate, and off for the same reasons. Turn this one on if your own login service is to issue the
  // tickets (journal/tickets.md).
  command
      .add_option_function<std::string>("--ticket-key", name_issuer,
                                        "Watching needs a ticket from your login service instead; this is "
                                        "its Ed25519 public key, as PEM or JWK")
      ->type_name("FILE");
  // Keeps the tickets' secrets from whoever can silence a separate tracker, or answers while it is down. Off,
  // since a tracker without --credential then admits nobody. Turn it on if the path to a tracker is not your
  // own (journal/revocation.md).
  command.add_flag("--tracker-credentials", event.tracker_credentials,
                   "With tickets: trust a separate tracker only if it shows a --credential");
}

void add_ticket(CLI::App& command, std::string& ticket) {
  command.add_option("--ticket", ticket, "For an event that needs one")->type_name("JWT");
}

}  // namespace mixcast
