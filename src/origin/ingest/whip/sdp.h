#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

// The offer of a WHIP publisher (RFC 9725), and the answer of an ICE-lite host that only receives.
namespace mixcast::ingest::whip {

struct Section {
  std::string kind;      // "video", "audio" or any other.
  std::string protocol;  // With the first format, as a refusal must repeat them.
  std::string mid;
  // The rest is only for the one section of video, and of audio, that is accepted.
  std::optional<int> payload_type;
  std::optional<int> rtx_payload_type;
  std::string parameters;
  bool has_transport_numbers = false;
};

struct Offer {
  std::vector<Section> sections;
  std::string fingerprint;           // SHA-256 of its certificate, in small hex digits.
  bool is_passive = false;           // It waits for us to begin DTLS.
  bool takes_lone_feedback = false;  // Without a report before it (RFC 5506).
  int transport_number_id = 0;       // Of the RTP header extension, or 0.

  // Null if none of that kind is accepted. There is always one of video.
  [[nodiscard]] const Section* accepted(std::string_view kind) const;
};

// What our side says of itself.
struct Terms {
  std::string ice_name;
  std::string ice_password;
  std::string fingerprint;  // As in an Offer.
  std::vector<Address> candidates;
};

Result<Offer> parse_offer(const std::string& text);
[[nodiscard]] std::string write_answer(const Offer& offer, const Terms& terms);

}  // namespace mixcast::ingest::whip
