#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/node.h"
#include "base/subnet.h"
#include "protocol/ticket/jwt.h"
#include "protocol/ticket/pass.h"
#include "protocol/tracking/beacon.h"
#include "protocol/tracking/edge_credential.h"
#include "protocol/tracking/experience.h"
#include "protocol/tracking/presence.h"
#include "protocol/tracking/receipt.h"
#include "protocol/tracking/statement.h"
#include "protocol/tracking/version.h"

// The tracker protocol's datagrams. docs/spec/tracker.md has their layout.
namespace mixcast::tracking {

// A tracker never sends an unproven address more than it got. A request this long pays for any answer.
inline constexpr std::size_t kPaddedBytes = 512;
inline constexpr std::size_t kMaxCandidates = 10;
inline constexpr std::size_t kMaxStrangers = 3;
inline constexpr std::size_t kMaxHails = 5;
inline constexpr std::size_t kMaxLanReports = 48;
inline constexpr std::size_t kMaxSiblings = 15;
inline constexpr std::size_t kMaxErrand = 640;
inline constexpr std::size_t kMaxShards = 128;
inline constexpr std::size_t kMaxEdgeNeighbors = 4;
inline constexpr std::size_t kMaxEdgeUrlBytes = 200;
inline constexpr std::size_t kMaxServedNetworks = 8;
inline constexpr std::size_t kMaxRevokedEdges = 32;
inline constexpr std::size_t kMaxOtherShards = 7;
inline constexpr std::size_t kMaxEdgeHosts = 160;
inline constexpr std::size_t kMaxSeatClaims = 64;
inline constexpr std::size_t kMaxDocuments = 2;
inline constexpr std::size_t kMaxDocumentBytes = 1 << 20;
inline constexpr std::size_t kDocumentPieceBytes = 1150;
inline constexpr Duration kEdgeReportPeriod = 250ms;
inline constexpr Duration kFiguresPeriod = 1s;
inline constexpr std::size_t kMaxRegionBytes = 32;

// In place of the origin's address: "where you have reached this tracker".
inline constexpr Address kAtTracker{};

// Whoever echoes it can receive at its address.
struct Cookie {
  std::uint32_t issued_ms = 0;  // On the tracker's clock.
  std::uint64_t mac = 0;
};

// What a viewer hands to a tracker that has lost it.
struct Retelling {
  SignedBeacon beacon;
  EventTime latest;  // The event clock reads no more than this.
};

// Viewer to tracker: joins, keeps alive, asks for candidates or leaves.
struct Request {
  std::uint32_t token = 0;    // A secret between the two, which the tracker's datagrams must show.
  std::uint32_t sent_us = 0;  // Echoed, to time the round trip.
  Cookie cookie;
  PeerId id{};
  Edition edition = 0;
  bool wants_candidates = false;
  bool leaving = false;
  bool padded = false;
  Reach reach = Reach::kGuarded;
  std::optional<std::uint16_t> mapped_port;  // Where its router lets strangers in.
  Duration round_trip{};
  Presence presence;
  std::optional<Retelling> retelling;
  std::optional<Receipt> receipt;  // With a retelling, its highest. Otherwise its last of the run before.
  bool wants_pass = false;
  std::optional<ticket::Envelope> ticket;  // Never with padding.
  Rung sought =
      kWholeStream;  // In which it wants candidates. A joiner that knows no ladder gets the base rung.
  // Unless it is a relay, or reports elsewhere.
  Duration start{};  // Until its first picture. Zero before that.
  Viewing viewing;
  std::uint16_t lan_port = 0;  // That of its own socket, if it answers a Hail.
};

enum class Refusal : std::uint8_t { kNone, kNoOrigin, kBusy, kTicket };

struct Batch {
  std::vector<Contact> candidates;
  std::vector<Address> strangers;  // Hosts to knock at.
  std::vector<Contact> hails;      // Those that may be in its LAN, each with only its `lan_port`.
};

// Tracker to viewer. With no optional part it is shorter than any request.
struct Reply {
  std::uint32_t token = 0;
  std::uint32_t sent_us = 0;
  Cookie cookie;
  Edition edition = 0;
  bool proven = false;  // The request's cookie was good.
  Refusal refusal = Refusal::kNone;
  bool net_closed = false;  // The request's `net_rate` does not fit under the cap.
  Duration heartbeat{};
  Duration wait{};  // Before the next request if refused, else before asking for candidates again.
  std::optional<EventTime> time;
  std::optional<Address> seen_as;
  std::optional<SignedBeacon> beacon;
  std::optional<Address> origin;
  std::optional<Batch> batch;
  std::optional<ticket::SignedPass> pass;
  Tag net_folder{};                         // With a pass, and masked: see ticket::mask_folder().
  std::optional<ticket::Envelope> secrets;  // With a relay's pass.
  std::optional<ticket::Flaw> flaw;         // With Refusal::kTicket.
  std::optional<PeerId> shard_relay;        // From a shard of an edge: the relay behind the same port.
  std::optional<Level> level;
  Rung rung = kWholeStream;       // Of the batch.
  std::optional<Address> backup;  // From a shard to a member: one of another edge, in case this one dies.
  bool in_house = false;          // From a shard of such an edge.
  bool has_crowd = false;         // See Whereabouts.
};

// Tracker to viewer or origin: `caller` is about to dial you.
struct Introduce {
  std::uint32_t token = 0;
  Contact caller;
};

// Joiner to a viewer that has never heard of it. If it gets through, that viewer is open.
// From an origin to its neighbors, it says that there is a new one.
struct Knock {
  PeerId caller{};
};

// Viewer to its whole LAN, and back to that viewer. It shows each the other's private address.
struct Hail {
  PeerId caller{};
  PeerId callee{};
  bool is_answer = false;
};

// The event's other trackers, and what a datagram from one of them must show.
struct Siblings {
  std::uint64_t secret = 0;
  std::vector<Address> addresses;
};

// The signed part of an announcement.
struct Claim {
  Cookie cookie;
  Duration cookie_held{};  // From the cookie's arrival until `time`.
  EventTime time;
  std::uint32_t token = 0;
  int spare_lanes = 0;
  SignedBeacon beacon;
  Siblings siblings;
  Rate net_cap;                                  // On what all viewers take from the safety net. Zero: none.
  SegmentId published = 0;                       // Its highest number so far.
  Level level;                                   // Empty in an event with one quality.
  std::vector<std::uint64_t> revoked_edges;      // See tag_of_edge().
  std::optional<ticket::Generation> generation;  // Of the tickets' secrets.
};

struct SignedClaim {
  Claim claim;
  Signature signature{};
};

// Origin to tracker, always padded. Until the origin has a run and a cookie it only asks.
struct Announce {
  std::uint32_t token = 0;
  std::uint32_t sent_us = 0;
  std::optional<SignedClaim> signed_claim;
  bool has_tickets = false;
  std::optional<ticket::Envelope> secrets;  // Sealed to the key in the tracker's last status.
  // It has published, but only its first keyframe shows whether it has a ladder.
  bool awaits_keyframe = false;
};

// Tracker to origin.
struct Status {
  std::uint32_t token = 0;
  std::uint32_t sent_us = 0;
  Cookie cookie;
  bool accepted = false;         // The claim was.
  std::optional<Address> rival;  // Of another origin that is announcing too.
  EventTime wall_clock;
  std::optional<SignedBeacon> beacon;
  // Upper bounds on the event clock: as learned from that beacon's origin, and as viewers tell it.
  std::optional<EventTime> running_clock;
  std::optional<EventTime> retold_clock;
  std::optional<AudienceSummary> audience;  // Only if accepted.
  std::optional<Key> key;                   // For an origin that has tickets.
  std::optional<SegmentId> published;       // The highest that any origin has claimed.
  // The highest that a viewer has shown. For an origin that has begun, the highest from before its run.
  std::optional<Receipt> receipt;
  std::optional<ticket::Generation> generation;  // Of the last claim, for an origin that has not begun.
  std::optional<Vouch> vouch;                    // For `key`. Only if accepted.
};

// Tracker to a host of another version, which reads ours in the datagram's head. See version.h.
struct VersionNotice {
  std::uint32_t token = 0;
};

// A browser's tracker to each sibling: what that browser has told it. It gets no answer.
struct Copy {
  std::uint64_t secret = 0;
  Address browser;
  std::optional<Request> request;
  Duration heartbeat{};               // With a request: what the browser was told,
  std::optional<std::uint64_t> seat;  // and the tag of its ticket's seat.
  std::optional<Statement> statement;
};

// A tracker to a browser's tracker: give it this signal or introduction.
struct Errand {
  std::uint64_t secret = 0;
  Address browser;
  Bytes message;
};

// Tracker to viewer: join at that shard of an edge, or without one, ask the link's trackers again.
struct Referral {
  std::uint32_t token = 0;
  std::optional<Address> shard;
  std::vector<Address> others;  // At other edges with room. The viewer may take whichever is nearest.
};

// A place in a *document*: something too large for a datagram, such as a poster, that edges fetch in pieces.
struct DocumentPlace {
  std::uint64_t tag = 0;  // See tag_of_document().
  std::uint32_t offset = 0;

  bool operator==(const DocumentPlace&) const = default;
};

// An edge's sums.
struct EdgeReport {
  std::uint32_t token = 0;
  std::uint32_t serial = 0;
  Cookie cookie;
  EdgeCertificate certificate;
  Address first_shard;               // The others have the ports after it.
  std::vector<std::uint16_t> rooms;  // For how many joiners, at each shard. An idle edge has no shards.
  std::string url;                   // Of its HTTP stream, if it has one.
  PeerId feeder{};                   // Its relay, which takes the stream from the origin.
  SegmentId newest = 0;
  AudienceSummary audience;
  Rate sending;
  double busy = 0;             // Its busiest shard's share of a core.
  EventTime list_issued;       // Of the newest EdgeList that it has.
  bool uplink_full = false;    // Its rooms are only for those whom its viewers can serve.
  std::vector<Subnet> serves;  // Of an in-house edge: its network's public addresses.
};

// Edge to each tracker, every kEdgeReportPeriod.
struct SignedEdgeReport {
  EdgeReport report;
  Signature signature{};  // By its certificate's key.
  std::optional<DocumentPlace> wanted;
};

enum class EdgeStanding : std::uint8_t { kUnproven, kListed, kForged, kExpired, kRevoked, kNameInUse };

struct EdgeContact {
  Address first_shard;
  int shards = 0;
  std::string url;

  bool operator==(const EdgeContact&) const = default;
};

struct InHouseEdge {
  Subnet network;
  EdgeContact edge;
  bool only_gathers = false;  // It is an ordinary shard, which has most of that network's viewers.

  bool operator==(const InHouseEdge&) const = default;
};

// Tracker to a listed edge that is not in-house itself, beside each answer: the next few in turn.
struct InHouseEdges {
  std::uint32_t token = 0;
  int total = 0;
  std::vector<InHouseEdge> edges;
};

// A site whose viewers feed each other in one shard, or all of an in-house edge's.
struct LanReport {
  Address site;
  int shard = 0;
  int viewers = 0;
};

// Edge to each tracker, with its figures.
struct LanReports {
  std::uint32_t token = 0;
  std::vector<LanReport> lans;
};

// What the organizer tells an edge. Only the tracker of a `broadcast` knows it.
struct Bulletin {
  std::int64_t rank = 0;  // Of partners' bulletins, the highest counts.
  bool drained = false;
  std::vector<DocumentPlace> documents;  // Their ends.
};

// Tracker to edge. Unless the edge is listed, it is shorter than any report.
struct EdgeAnswer {
  std::uint32_t token = 0;
  Cookie cookie;
  EdgeStanding standing = EdgeStanding::kUnproven;
  Address seen_as;
  std::vector<EdgeContact> neighbors;  // Other edges that have room.
  int viewers = 0;                     // Of the whole event.
  std::optional<Bulletin> bulletin;
  std::optional<Edition> edition;  // For an idle edge, unless newcomers would wait for the next event.
};

// Tracker to a listed edge, several for each report that wants them.
struct DocumentPiece {
  std::uint32_t token = 0;
  DocumentPlace place;
  std::string bytes;
};

// Tracker to origin: the hosts of the edges that it lists.
struct EdgeHosts {
  std::uint32_t token = 0;
  std::vector<std::uint64_t> hosts;  // See tag_of_host().
};

// The origin's answer. It goes on from the tracker to each edge, and from each shard to its viewers.
struct EdgeList {
  EventTime issued;
  std::vector<std::uint64_t> hosts;
  Signature signature{};
};

// What a *door* says of a ticket's seat. A door is a shard, or a web server's HTTP stream or HLS.
struct SeatClaim {
  enum class Step : std::uint8_t { kEnter, kStay, kLeave };

  std::uint64_t seat = 0;
  std::uint64_t holder = 0;
  Step step = Step::kEnter;
  std::uint32_t site = 0;  // See tag_of_site(). 0 unless the holder takes the whole stream at that door.
};

// Door to each of the link's trackers.
struct SeatClaims {
  std::uint32_t token = 0;
  std::uint64_t door = 0;
  bool by_http = false;
  std::vector<SeatClaim> claims;
  Tag mac{};  // By the secrets of the event's tickets.
};

// Tracker to door.
struct SeatAnswer {
  std::uint32_t token = 0;
  std::uint64_t refused = 0;  // A bit for each claim.
};

// From a web server that gets no video, to trackers and shards. The answer has the same size.
struct Progress {
  std::uint32_t token = 0;
  bool is_answer = false;
  SegmentId newest = 0;  // That the one who answers knows to be published.
};

// What one server's viewers get.
struct Figures {
  std::uint32_t run = 0;  // Random. The totals count from its start.
  std::uint32_t serial = 0;
  std::string region;
  double load = 0;  // See Coordinator::load().
  Experience experience;

  [[nodiscard]] bool follows(const Figures& last) const { return run != last.run || serial > last.serial; }
};

// Every kFiguresPeriod, from an edge to each tracker, and from an origin's tracker to its siblings. It gets
// no answer.
struct SentFigures {
  Figures figures;
  std::optional<Signature> signature;  // An edge's.
  std::uint64_t secret = 0;            // Otherwise the siblings'.
};

// Shard to viewer: its level has changed, so it should not wait for its next heartbeat.
struct Summons {
  std::uint32_t token = 0;
};

using Message =
    std::variant<Request, Reply, Introduce, Knock, Announce, Status, Statement, Verdicts, VersionNotice, Copy,
                 Errand, Referral, SignedEdgeReport, EdgeAnswer, EdgeList, SeatClaims, SeatAnswer, EdgeHosts,
                 DocumentPiece, Progress, SentFigures, Summons, InHouseEdges, LanReports, Hail>;

// Of what comes from a host that has a tracker, these are for our tracker: an Announce, a Copy, an Errand,
// an EdgeList or SentFigures.
constexpr bool is_for_tracker(ByteView datagram) {
  return datagram.front() == 0x84 || datagram.front() == 0x89 || datagram.front() == 0x8a ||
         datagram.front() == 0x8e || datagram.front() == 0x94;
}

// Returns the datagram's size. `buffer` holds at least kMaxDatagram bytes.
[[nodiscard]] std::size_t encode(const ChannelId& channel, const Message& message, ByteSpan buffer);
// Nothing if it is malformed, or of another version or channel.
[[nodiscard]] std::optional<Message> decode(const ChannelId& channel, ByteView datagram);

[[nodiscard]] SignedClaim sign_claim(const Crypto& crypto, const EventKey& key, const Claim& claim);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const ChannelId& channel, const SignedClaim& held);
[[nodiscard]] SignedEdgeReport sign_report(const Crypto& crypto, const EventKey& edge,
                                           const EdgeReport& report);
// Its certificate too.
[[nodiscard]] bool is_authentic(const Crypto& crypto, const ChannelId& channel, const SignedEdgeReport& held);
[[nodiscard]] SentFigures sign_figures(const Crypto& crypto, const EventKey& edge, const Figures& figures);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const EdgeCertificate& edge, const SentFigures& sent);
[[nodiscard]] EdgeList sign_list(const Crypto& crypto, const EventKey& key, EdgeList list);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const ChannelId& channel, EdgeList list);
[[nodiscard]] std::uint64_t tag_of_host(const Crypto& crypto, const Address& shard);
[[nodiscard]] bool lists(const Crypto& crypto, const EdgeList& list, const Address& shard);
[[nodiscard]] Tag mac_of(const Crypto& crypto, const ticket::Secrets& secrets, SeatClaims claims);

inline std::uint64_t tag_of_document(const Crypto& crypto, std::string_view bytes) {
  const Digest digest = crypto.hash(bytes_of(bytes), {});
  return Reader{digest}.u64();
}

}  // namespace mixcast::tracking
