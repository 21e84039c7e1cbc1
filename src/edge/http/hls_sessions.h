#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/address.h"
#include "base/token_bucket.h"
#include "protocol/ticket/jwt.h"

namespace mixcast {

// The HLS players of an event with tickets. A seat has one *session* at a server, which serves one site at a
// time under a secret folder.
//
// Some players show the ticket anew for each playlist, and look just like a second player at the same site.
// So each showing gets a new folder, and only the newest has playlists. The earlier ones keep the chunks that
// no other folder has served: one player takes a chunk once, and two take it twice.
//
// A folder's name holds its ticket, sealed together with the rest of the name. So any server can take the
// session up, as when one host name leads to several edges, but whoever sees the name has no ticket.
class HlsSessions {
 public:
  // A player asks for the playlist at least once a chunk.
  static constexpr Duration kIdle = 15s;
  static constexpr std::size_t kMost = 20'000;

  explicit HlsSessions(const Seed& seed) : key_(seed) {}

  void set_key(const Seed& key) { key_ = key; }

  // Whether that seat can have a session. The one that has been idle longest gives way.
  [[nodiscard]] bool make_room(EventTime now, const std::string& seat);
  // Returns the folder. `token` is the ticket as it was shown.
  [[nodiscard]] tl::expected<std::string, ticket::Flaw> open(EventTime now, const ticket::Ticket& ticket,
                                                             const Address& site,
                                                             std::string_view token = {});
  // To this server. If its token is good, call take_up().
  [[nodiscard]] bool is_new(std::string_view folder) const;
  // Nothing if any part of a new folder has been altered.
  [[nodiscard]] std::optional<std::string> token_in(std::string_view folder) const;
  void take_up(EventTime now, std::string_view folder, const ticket::Ticket& ticket, const Address& site);
  // The session's ticket, always with a holder.
  [[nodiscard]] tl::expected<ticket::Ticket, ticket::Flaw> use(EventTime now, std::string_view folder,
                                                               std::string_view file, const Address& site);
  // Whether its player takes nearly every chunk here. If it did at two servers, it would be two players.
  void note_chunk(EventTime now, const std::string& seat, std::uint32_t sequence);
  [[nodiscard]] bool plays_only_here(EventTime now, const std::string& seat) const;
  // Its holder was refused, and must not keep the true one out. Returns whether it may yet get in: if it has
  // moved, the claim in its way may be its own at another server.
  [[nodiscard]] bool note_refusal(const std::string& seat);
  void clear();

 private:
  struct Session {
    ticket::Ticket ticket;
    std::string secret;         // Its folders begin with this.
    std::int64_t shown_ms = 0;  // When the newest was made. It always rises.
    Address opener;
    Address site;
    Address claimant;  // The site that stands for the holder, if the ticket names none.
    std::optional<Address> former_claimant;
    bool may_have_moved = false;  // Before it came to this server.
    EventTime next_move;
    EventTime used;
    std::vector<std::pair<std::size_t, std::size_t>>
        served;  // Hashes of the last chunks, and of their folders.
    TokenBucket repeats;
    std::set<std::uint32_t> sequences;  // Of the last chunks.
    EventTime last_chunk;

    [[nodiscard]] std::string folder() const;
    [[nodiscard]] bool follow(EventTime now, const Address& to);
    [[nodiscard]] bool take_chunk(EventTime now, std::string_view by_folder, std::string_view chunk);
  };

  // Null if another site has the seat.
  [[nodiscard]] Session* enter(EventTime now, const ticket::Ticket& ticket, const Address& site);
  [[nodiscard]] std::string secret_for(const ticket::Ticket& ticket, const Address& site) const;
  [[nodiscard]] Key key_for(std::string_view folder) const;

  Seed key_;
  std::map<std::string, Session> sessions_;                // By seat.
  std::map<std::string, std::string, std::less<>> seats_;  // By secret.
};

}  // namespace mixcast
