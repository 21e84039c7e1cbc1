#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/units.h"
#include "media/input_format.h"
#include "origin/failover/status.h"
#include "origin/status/holdup.h"
#include "protocol/tracking/experience.h"

namespace mixcast {

// What the origin can see of its input, of the means to carry it, and of what viewers get.
struct Conditions {
  // A server cannot test its own port. It knows only whether somebody has come in through it.
  struct Door {
    // One laptop that is shut falls silent too.
    static constexpr int kTooManyToVanish = 3;
    enum class State { kReached, kNeverReached, kFallenSilent, kNoNetwork };
    State state = State::kReached;
    std::string name;      // As in the link.
    int port = 0;          // On this machine.
    int last_viewers = 0;  // When it was last reached.
    std::string mapping;   // What came of asking the router, if it was asked.
  };

  struct Edge {
    std::string region;
    double load = 0;
  };

  Rate stream;              // Of a ladder, all rungs together.
  std::vector<Rate> rungs;  // Those with video, highest first. None without a ladder.
  std::vector<std::string> closed_rungs;
  Duration keyframe_interval{};
  Duration burst{};  // How long its largest frames take to pass a viewer's uplink.
  Rate uplink;       // The origin's.
  std::int64_t viewers = 0;
  // Those of them who have the stream or wait for it, but only a few of each site, as in `viewers_upload`.
  std::optional<std::int64_t> counted;
  std::int64_t shed = 0;         // Those who wait for a place.
  Rate viewers_upload;           // All of theirs together, and the relays'.
  std::optional<Address> rival;  // Of another origin with the same key.
  bool uplink_assumed = false;
  InputFormat format;
  Headcount heads;  // Of the whole audience. `viewers` are those in the meshes.
  bool origin_has_neighbors = true;
  Door door;
  std::vector<Address> silent_trackers;
  std::vector<Address> missing_relays;  // Of those that the organizer has named.
  std::vector<Edge> edges;              // Those that serve.
  std::vector<std::string> lost_edges;
  std::string data;                    // The archive's folder.
  std::optional<Duration> disk_lasts;  // Nothing if it will not fill.
  bool certificate_expired = false;
  std::optional<standby::Status> standby;  // Nothing if this is the only origin.
  std::optional<Holdup> holdup;
  std::optional<std::string> ladder_refusal;

  [[nodiscard]] bool stands_by() const { return standby && !standby->acting; }
  // With headers, repairs and slack.
  [[nodiscard]] Rate one_copy() const { return stream * kNeedPerViewer; }
  [[nodiscard]] Rate top_rate() const { return rungs.empty() ? stream : rungs.front(); }
  [[nodiscard]] Rate lowest_rate() const { return rungs.empty() ? stream : rungs.back(); }
  // For any picture at all.
  [[nodiscard]] Rate viewers_need() const { return lowest_rate() * kNeedPerViewer; }
  // Nobody can pass on what the origin cannot send once.
  [[nodiscard]] Rate supply() const {
    return {uplink.bits_per_second + (uplink < one_copy() ? 0 : viewers_upload.bits_per_second)};
  }
  // An empty room is judged by its first viewer.
  [[nodiscard]] Rate need() const { return viewers_need() * std::max<double>(counted.value_or(viewers), 1); }
  // The uplink of the relays that would let in all who wait.
  [[nodiscard]] Rate shortfall() const { return viewers_need() * static_cast<double>(shed); }

  static constexpr double kNeedPerViewer = 1.2;
};

struct Advice {
  enum class Topic {
    kHoldup,
    kNoVideo,
    kLag,
    kLadder,
    kRungs,
    kBitrate,
    kKeyframes,
    kBuffer,
    kRival,
    kCodec,
    kAudio,
    kAudience,
    kDoor,
    kTrackers,
    kRelays,
    kEdges,
    kCapacity,
    kDisk,
    kStandby,
    kNoFitServer,
    kCertificate
  };
  enum class Severity {
    kTip,      // Nothing is wrong, but something could be better.
    kWarning,  // Viewers get the show, or nearly all of it.
    kDoubt,    // Nothing shows that anybody can.
    kFault,    // Many do not.
  };

  Topic topic{};
  Severity severity{};
  std::string headline;  // A few words, for the badge.
  std::string text;      // What is wrong, and what to do.
};

// Those whose edges are nearly full, on average. Edges without a region make one.
std::vector<std::string> full_regions(const Conditions& now);

// Causes come before their effects.
std::vector<Advice> advise(const Conditions& conditions);

// The advice that says why nothing is published, or null if the encoder is all there is to suspect.
const Advice* why_off_air(const std::vector<Advice>& advice);

}  // namespace mixcast
