#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"

namespace mixcast::browser {

// All that must be known of the far end of a connection to open it: the part of a session description (SDP)
// that is not the same every time. Its words hold only letters, digits and "+/:.-", so that another browser
// cannot write lines of its own into ours.
struct Endpoint {
  struct Candidate {
    std::string host;  // An IP address, or the name under which a browser hides its local one.
    std::string port;

    bool operator==(const Candidate&) const = default;
  };
  static constexpr std::size_t kMaxCandidates = 6;

  std::string user;
  std::string password;
  std::string fingerprint;
  std::vector<Candidate> candidates;

  static std::optional<Endpoint> from_offer(std::string_view sdp);
  // Reads what to_string() wrote.
  static std::optional<Endpoint> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
  // Keeps the candidates that `ours` may dial, for a browser that its introducer sees at `seen`: one at that
  // IP address, and its hidden local name if that address is ours too. Any other could be a third party's.
  [[nodiscard]] Endpoint confined_to(const Address& seen, const Endpoint& ours) const;
  // Two STUN servers have seen it at different ports.
  [[nodiscard]] bool is_behind_symmetric_nat() const;

  bool operator==(const Endpoint&) const = default;
};

// Both browsers make offers, and each makes up the other's answer. So it does not matter who calls whom, or
// whether both call at once. ICE settles which of them leads, and their user names who begins DTLS.
[[nodiscard]] std::string answer_of_browser(const Endpoint& theirs, const Endpoint& ours);

}  // namespace mixcast::browser
