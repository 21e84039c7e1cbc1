#pragma once

#include <map>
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
class HlsSessions {
 public:
  // A player asks for the playlist at least once a chunk.
  static constexpr Duration kIdle = 15s;
  static constexpr std::size_t kMost = 20'000;

  explicit HlsSessions(const Seed& seed) : seed_(seed) {}

  // Whether that seat can have a session. The one that has been idle longest gives way.
  [[nodiscard]] bool make_room(EventTime now, const std::string& seat);
  // Returns the folder.
  [[nodiscard]] tl::expected<std::string, ticket::Flaw> open(EventTime now, const ticket::Ticket& ticket,
                                                             const Address& site);
  // The session's ticket, always with a holder.
  [[nodiscard]] tl::expected<ticket::Ticket, ticket::Flaw> use(EventTime now, std::string_view folder,
                                                               std::string_view file, const Address& site);
  // Its holder was refused, and must not keep the true one out.
  void give_up(const std::string& seat);

 private:
  struct Session {
    ticket::Ticket ticket;
    std::string secret;  // Its folders begin with this.
    std::uint32_t showings = 0;
    Address opener;
    Address site;
    EventTime next_move;
    EventTime used;
    std::vector<std::pair<std::size_t, std::size_t>>
        served;  // Hashes of the last chunks, and of their folders.
    TokenBucket repeats;

    [[nodiscard]] std::string folder() const;
    [[nodiscard]] bool follow(EventTime now, const Address& to);
    [[nodiscard]] bool take_chunk(EventTime now, std::string_view by_folder, std::string_view chunk);
  };

  Seed seed_;
  std::map<std::string, Session> sessions_;                // By seat.
  std::map<std::string, std::string, std::less<>> seats_;  // By secret.
};

}  // namespace mixcast
