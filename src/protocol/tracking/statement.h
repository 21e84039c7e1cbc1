#pragma once

#include <array>
#include <vector>

#include "base/ids.h"
#include "base/rung.h"
#include "base/units.h"

// What a host tells a tracker's Ledger about its dealings, and what it hears back.
namespace mixcast::tracking {

inline constexpr int kLanes = 6;
inline constexpr std::size_t kMaxDealings = 39;
// What one viewer may take from the whole mesh: one stream, and half as much again in repairs.
inline constexpr double kAllowance = 1.5;
// What a root must serve, of an equal share of the audience or of what the median root serves.
inline constexpr double kFairReach = 0.25;
// A member that has said nothing for so many periods is not known to be there.
inline constexpr int kLapse = 3;

// Where one of a viewer's lanes comes from.
struct Source {
  PeerId supplier{};       // Whom it has ordered the lane from. 0: nobody.
  std::uint16_t root = 0;  // The tag of the origin's receiver that its packets come through. 0: none come.
};
using Sources = std::array<Source, kLanes>;

struct Dealing {
  PeerId peer{};
  Duration taken{};  // What we have pushed to it since it was last listed, as a length of the whole stream.
  int lanes = 0;     // Those that we serve it, one bit for each.
};

struct Statement {
  std::uint32_t token = 0;
  int serial = 0;  // Its low 8 bits are echoed.
  Sources sources;
  double least_reach = 0;  // From the origin: the share of the audience that a root must serve.
  int starving = 0;        // From the origin: its own neighbors that have long gone without a picture.
  std::vector<Dealing> dealings;
  bool only_asks = false;    // It tells nothing new, so one tracker is enough. Not sent.
  Rung rung = kWholeStream;  // Each has a ledger of its own.
};

struct Verdict {
  int given = 0;           // The lanes that others say they get from it.
  bool overdrawn = false;  // It takes more than one stream and a repair allowance.
  // One bit a lane. To a viewer: those for which it names the asker as its supplier. To the origin: those
  // that reach enough of the audience through it.
  int lanes = 0;
  bool unheard = false;    // No word is known to be its own, so what it names says nothing against it.
  std::uint16_t port = 0;  // At which the tracker sees it. 0: it does not.
  // Only to the origin, in a famine (see Ledger): it had the whole stream when that began, or it had not.
  bool insider = false;
  bool outsider = false;
  bool feeder = false;  // Only to the origin: it is a listed edge's.
};

struct Verdicts {
  std::uint32_t token = 0;
  int serial = 0;
  Duration period{};           // Between statements.
  Verdict own;                 // On the asker itself.
  std::vector<Verdict> peers;  // In the order of the statement's dealings.
  Rung rung = kWholeStream;
};

}  // namespace mixcast::tracking
