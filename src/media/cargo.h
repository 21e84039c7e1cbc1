#pragma once

#include <map>
#include <set>
#include <string>

#include "base/segment.h"
#include "media/latest_tables.h"

// A site's own HLS segments, as they travel in blank pictures (docs/spec/carrying.md).
namespace mixcast::cargo {

enum Record : std::uint8_t { kRung = 1, kNotice = 2, kPart = 3, kPlace = 4 };
inline constexpr std::uint8_t kNalHeader = 0x18;
inline constexpr std::size_t kIdBytes = 8;

// Whether that keyframe's segment has cargo. Older archives have no label that says so.
[[nodiscard]] bool is_in(ByteView media, const ProgramTables& tables);

// Checks each segment of a carried stream against the hash in its notice.
//
// Only what the stream has gone past is owed. One that was under way at its beginning, at its end or at a
// break was cut off with the input.
class Inventory {
 public:
  struct Lack {
    std::string name;  // With its track.
    EventTime born;    // Of its notice.
  };

  // Of any other stream, only the tables are read. One archive may have events of both kinds.
  void add(const Segment& segment);
  [[nodiscard]] bool is_carried() const;
  [[nodiscard]] bool was_carried(EventTime born) const;
  [[nodiscard]] std::vector<Lack> incomplete() const;

 private:
  struct Parcel {
    std::string sha256;
    std::size_t size = 0;
    std::uint8_t track = 0;
    std::size_t serial = 0;
    bool is_owed = false;
    Bytes bytes;  // As far as they have come without a hole.
    Lack lack;
  };

  void read_picture(ByteView picture);
  void read_notice(ByteView record);
  void read_part(ByteView record);

  LatestTables tables_;
  std::map<EventTime, bool> kinds_;  // Whether the stream is carried from that birth on.
  std::map<int, Bytes> pictures_;    // By PID, each as far as it has come.
  std::optional<EventTime> born_;
  bool is_first_picture_ = true;        // Since the last break.
  std::map<std::string, Parcel> open_;  // By id, as the next.
  std::set<std::string> noticed_;
};

}  // namespace mixcast::cargo
