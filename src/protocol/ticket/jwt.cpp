#include "protocol/ticket/jwt.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/crypto/base64.h"
#include "base/crypto/hex.h"

namespace mixcast::ticket {
namespace {

using Json = nlohmann::json;

// The issuer's clock may be ahead of the tracker's.
constexpr Duration kClockLeeway = 1min;
constexpr const char* kRelayScope = "mixcast:relay";
// Later times count as this, in the year 4000, so that no sum overflows.
constexpr double kLatestSecond = 64e9;
// The DER of a SubjectPublicKeyInfo for Ed25519, up to the key (RFC 8410).
constexpr std::array<std::uint8_t, 12> kPublicKeyInfo{0x30, 0x2a, 0x30, 5, 6,    3,
                                                      0x2b, 0x65, 0x70, 3, 0x21, 0};

// Null if there is none, or if `object` is no object.
const Json& member(const Json& object, const char* name) {
  static const Json kNull;
  const auto found = object.find(name);
  return found == object.end() ? kNull : *found;
}

std::string to_part(const Json& object) {
  return to_base64url(bytes_of(object.dump(-1, ' ', false, Json::error_handler_t::replace)));
}

Json from_part(std::string_view part) {
  const Bytes text = from_base64url(part).value_or(Bytes{});
  return Json::parse(std::string{text.begin(), text.end()}, nullptr, false);
}

template <typename Array>
std::optional<Array> exactly(ByteView bytes) {
  if (bytes.size() != sizeof(Array)) return std::nullopt;
  Array array;
  copy_bytes(bytes, array);
  return array;
}

std::optional<EventTime> time_of(const Json& claim) {
  if (!claim.is_number()) return std::nullopt;
  return EventTime{from_seconds(std::clamp(claim.get<double>(), 0.0, kLatestSecond))};
}

// The header never chooses the algorithm. RFC 9864 gives ours its second name.
bool is_for_ed25519(const Json& header) {
  const Json& algorithm = member(header, "alg");
  return (algorithm == "EdDSA" || algorithm == "Ed25519") && member(header, "crit").is_null();
}

bool names(const Json& audience, const ChannelId& channel) {
  const Json id = to_hex(channel);
  return audience == id ||
         (audience.is_array() && std::find(audience.begin(), audience.end(), id) != audience.end());
}

std::string seat_of(const Json& claims, std::string_view token) {
  for (const char* name : {"sub", "jti"}) {
    const Json& claim = member(claims, name);
    if (!claim.is_null()) return claim.is_string() ? claim.get<std::string>() : claim.dump();
  }
  return std::string{token};
}

// It is compared as text, since the signer must be known before anything is parsed.
const std::string& channels_header() {
  static const std::string header = to_part({{"alg", "EdDSA"}, {"kid", "mixcast:channel"}, {"typ", "JWT"}});
  return header;
}

// Nothing is parsed as JSON before the signature has held.
tl::expected<Json, Flaw> signed_claims(const Crypto& crypto, const Key& issuer, std::string_view token) {
  if (token.size() > kMaxTicketBytes || std::ranges::count(token, '.') != 2)
    return tl::unexpected{Flaw::kMalformed};
  const std::string_view body = token.substr(0, token.rfind('.'));
  const auto signature = exactly<Signature>(from_base64url(token.substr(body.size() + 1)).value_or(Bytes{}));
  if (!signature) return tl::unexpected{Flaw::kMalformed};
  if (!crypto.verify_plain(issuer, bytes_of(body), *signature)) return tl::unexpected{Flaw::kForged};
  const std::size_t dot = body.find('.');
  if (!is_for_ed25519(from_part(body.substr(0, dot)))) return tl::unexpected{Flaw::kMalformed};
  return from_part(body.substr(dot + 1));
}

std::optional<Key> key_in_pem(std::string_view text) {
  constexpr std::string_view kBegin = "-----BEGIN PUBLIC KEY-----";
  if (text.find(kBegin) == std::string_view::npos) return std::nullopt;
  text.remove_prefix(text.find(kBegin) + kBegin.size());
  const Bytes der = from_base64(text.substr(0, text.find('-'))).value_or(Bytes{});
  Reader in{der};
  if (!std::ranges::equal(in.bytes(kPublicKeyInfo.size()), kPublicKeyInfo)) return std::nullopt;
  return exactly<Key>(in.bytes(in.remaining()));
}

std::optional<Key> key_in_jwk(std::string_view text) {
  const Json jwk = Json::parse(text, nullptr, false);
  const Json& point = member(jwk, "x");
  if (member(jwk, "crv") != "Ed25519" || !point.is_string()) return std::nullopt;
  return exactly<Key>(from_base64url(point.get<std::string>()).value_or(Bytes{}));
}

}  // namespace

bool is_writable_seat(const std::string& seat) { return from_part(to_part(Json(seat))) == seat; }

std::string write_ticket(const Crypto& crypto, const EventKey& issuer, const ChannelId& channel,
                         const Ticket& ticket) {
  Json claims{
      {"aud", to_hex(channel)}, {"sub", ticket.seat}, {"exp", ticket.expires.time_since_epoch() / 1s}};
  if (ticket.relay) claims["scope"] = kRelayScope;
  const bool is_channels = ticket.relay && issuer.channel == channel;
  const std::string body =
      (is_channels ? channels_header() : to_part({{"alg", "EdDSA"}, {"typ", "JWT"}})) + '.' + to_part(claims);
  return body + '.' + to_base64url(crypto.sign_plain(issuer, bytes_of(body)));
}

tl::expected<Ticket, Flaw> read_ticket(const Crypto& crypto, const Key& issuer, const ChannelId& channel,
                                       std::string_view token, EventTime now) {
  std::optional<std::uint64_t> holder;
  if (const std::size_t mark = token.find('~'); mark != std::string_view::npos) {
    const auto [end, error] =
        std::from_chars(token.data() + mark + 1, token.data() + token.size(), holder.emplace(), 16);
    if (error != std::errc{} || end != token.data() + token.size()) return tl::unexpected{Flaw::kMalformed};
    token = token.substr(0, mark);
  }
  const auto claims = signed_claims(crypto, token.starts_with(channels_header()) ? channel : issuer, token);
  if (!claims) return tl::unexpected{claims.error()};
  const auto expires = time_of(member(*claims, "exp"));
  if (!expires) return tl::unexpected{Flaw::kMalformed};
  if (!names(member(*claims, "aud"), channel)) return tl::unexpected{Flaw::kOtherEvent};
  if (now >= *expires) return tl::unexpected{Flaw::kExpired};
  if (time_of(member(*claims, "nbf")).value_or(now) > now + kClockLeeway) return tl::unexpected{Flaw::kEarly};
  return Ticket{seat_of(*claims, token), *expires, member(*claims, "scope") == kRelayScope, holder};
}

Result<Key> read_issuer(std::string_view text) {
  if (const auto key = key_in_pem(text)) return *key;
  if (const auto key = key_in_jwk(text)) return *key;
  return fail("it is not an Ed25519 public key, as PEM or as a JSON Web Key");
}

}  // namespace mixcast::ticket
