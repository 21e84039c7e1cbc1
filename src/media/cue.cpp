#include "media/cue.h"

#include <bitstream/scte/35.h>

#include "media/restamp.h"

namespace mixcast {
namespace {

constexpr int kMetadataStreamType = 0x15;
constexpr std::array<std::uint8_t, 3> kId3Magic{'I', 'D', '3'};
constexpr std::size_t kId3HeaderBytes = 10;

std::optional<std::int64_t> time_in(const std::uint8_t* section, const std::uint8_t* splice_time) {
  if (splice_time == nullptr || !scte35_splice_time_has_time_specified(splice_time)) return std::nullopt;
  return scte35_get_pts_adjustment(section) + scte35_splice_time_get_pts_time(splice_time);
}

void read_insert(const std::uint8_t* section, Cue& cue) {
  cue.event = scte35_insert_get_event_id(section);
  cue.kind = Cue::Kind::kCancel;
  if (scte35_insert_has_cancel(section)) return;
  cue.kind = scte35_insert_has_out_of_network(section) ? Cue::Kind::kOut : Cue::Kind::kIn;
  if (!scte35_insert_has_program_splice(section)) {  // Of single components, which SCTE 35 has deprecated.
    cue.kind = Cue::Kind::kCommand;
    return;
  }
  if (!scte35_insert_has_splice_immediate(section))
    cue.pts = time_in(section, scte35_insert_get_splice_time(section));
  if (scte35_insert_has_duration(section))
    cue.duration = scte35_break_duration_get_duration(scte35_insert_get_break_duration(section));
}

std::optional<Cue> read_scte35(const Bytes& bytes) {
  if (bytes.size() < SCTE35_HEADER_SIZE + PSI_CRC_SIZE || psi_get_tableid(bytes.data()) != SCTE35_TABLE_ID ||
      std::ssize(bytes) != PSI_HEADER_SIZE + psi_get_length(bytes.data()) || !psi_check_crc(bytes.data()))
    return std::nullopt;
  // The library checks no length, and all fields that we read lie in so many bytes.
  std::array<std::uint8_t, 64> head{};
  std::copy_n(bytes.begin(), std::min(bytes.size(), head.size()), head.begin());
  const std::uint8_t* section = head.data();
  Cue cue{.bytes = bytes};
  if (scte35_is_encrypted(section)) return cue;
  const int command = scte35_get_command_type(section);
  if (command == SCTE35_NULL_COMMAND || command == SCTE35_BANDWIDTH_RESERVATION_COMMAND) return std::nullopt;
  if (command == SCTE35_INSERT_COMMAND) read_insert(section, cue);
  if (command == SCTE35_TIME_SIGNAL_COMMAND)
    cue.pts = time_in(section, scte35_time_signal_get_splice_time(section));
  return cue;
}

}  // namespace

bool carries_cues(const ElementaryStream& track) {
  return track.type == kCueStreamType || track.type == kMetadataStreamType;
}

std::optional<Cue> read_cue(const AccessUnit& unit) {
  if (unit.damaged || unit.bytes.size() < kId3HeaderBytes) return std::nullopt;
  if (!std::equal(kId3Magic.begin(), kId3Magic.end(), unit.bytes.begin())) return read_scte35(unit.bytes);
  return Cue{Cue::Kind::kId3, unit.bytes, unit.stamped ? std::optional{unit.pts} : std::nullopt};
}

}  // namespace mixcast
