#include "origin/control/advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <span>

namespace mixcast {
namespace {

using enum Advice::Topic;
using enum Advice::Severity;
using Finding = std::optional<Advice>;

// A joiner needs up to a second to find neighbors, and then a keyframe.
constexpr Duration kLongestKeyframeInterval = 3s;
// Homes upload 1 to 8 Mbit/s, so whatever this audience says now, a crowd cannot carry more.
constexpr Rate kHighestRate = Rate::kbps(9000);
// A new edge takes a while to start.
constexpr double kNearlyFull = 0.85;
constexpr Duration kTimeToFreeDisk = 1h;
// An encoder's buffer that holds so much of the stream still gives a good picture, and bursts of this length.
constexpr Duration kSmallBuffer = 250ms;
constexpr Duration kSmallBurst = 200ms;
constexpr Duration kWorthSaying = 100ms;

// A round figure, with room for audio and MPEG-TS.
int encoder_kbps(Rate stream) { return std::max(100, static_cast<int>(stream.to_kbps() * 0.85 / 100) * 100); }

std::string too_fast(std::string_view what, Rate stream, Rate bearable, std::string_view why,
                     std::string_view otherwise) {
  return fmt::format(
      "The {} is {:.0f} kbit/s, more than {}. Set the encoder's bitrate to {} kbit/s or less{}.", what,
      stream.to_kbps(), why, encoder_kbps(bearable), otherwise);
}

Finding about_holdup(const Conditions& now) {
  if (!now.holdup) return std::nullopt;
  if (now.holdup->is_only_possible) return Advice{kLag, kWarning, now.holdup->headline, now.holdup->text};
  return Advice{now.holdup->needs_the_encoder ? kNoVideo : kHoldup, kFault, now.holdup->headline,
                now.holdup->text};
}

Finding about_ladder(const Conditions& now) {
  if (!now.ladder_refusal && now.closed_rungs.empty()) return std::nullopt;
  if (!now.ladder_refusal) {
    return Advice{kRungs, kWarning, "Rung missing",
                  fmt::format("No video comes for {}, so its viewers get another rung. Check the encoder; "
                              "for --transcode, the log says why.",
                              fmt::join(now.closed_rungs, " and "))};
  }
  return Advice{kLadder, kWarning, "Ladder refused",
                fmt::format("Not all qualities are offered: {}.", *now.ladder_refusal)};
}

Finding about_bitrate(const Conditions& now) {
  const std::string assumed = !now.uplink_assumed ? ""
                                                  : fmt::format(
                                                        " The origin's uplink of {:.0f} kbit/s is only "
                                                        "assumed: if the line has more, give --upload-kbps.",
                                                        now.uplink.to_kbps());
  if (now.one_copy() > now.uplink) {
    return Advice{kBitrate, kFault, "Bitrate too high",
                  too_fast("stream", now.stream, now.uplink * (1 / Conditions::kNeedPerViewer),
                           "the origin's uplink can carry", ", or raise --upload-kbps if the line allows") +
                      assumed};
  }
  if (now.need() > now.supply()) {
    return Advice{kBitrate, kWarning, "Upload is short",
                  too_fast(now.rungs.empty() ? "stream" : "lowest rung", now.lowest_rate(),
                           now.lowest_rate() * (now.supply().to_kbps() / now.need().to_kbps()),
                           "this audience's upload can carry", ", or run `mixcast relay` on a server") +
                      assumed};
  }
  if (now.top_rate() <= kHighestRate) return std::nullopt;
  return Advice{kBitrate, kWarning, "Bitrate too high",
                too_fast(now.rungs.empty() ? "stream" : "top rung", now.top_rate(), kHighestRate,
                         "viewers at home can pass on", "")};
}

Finding about_keyframes(const Conditions& now) {
  if (now.keyframe_interval <= kLongestKeyframeInterval) return std::nullopt;
  return Advice{
      kKeyframes, kWarning, "Slow start",
      fmt::format(
          "Keyframes are {:.1f} s or more apart, so viewers may wait over 4 s for a picture. "
          "Set the keyframe interval to 1 s (OBS: Settings, Output, Output Mode: Advanced; FFmpeg: -g).",
          to_seconds(now.keyframe_interval))};
}

// Viewers play late enough for the longest burst, so they gain about as much as it shrinks: docs/encoder.md.
Finding about_buffer(const Conditions& now) {
  const Duration gain = now.burst - kSmallBurst;
  if (gain < kWorthSaying) return std::nullopt;
  const std::int64_t kbit = now.top_rate().bytes_in(kSmallBuffer) * 8 / 1000;
  return Advice{
      kBuffer, kTip, "Large keyframes",
      fmt::format("A smaller encoder buffer would bring a large audience up to {} ms closer to live. "
                  "Try {} kbit, if the picture stays good enough "
                  "(OBS: Settings, Output, Use Custom Buffer Size; FFmpeg: -maxrate and -bufsize).",
                  gain / 50ms * 50, std::max<std::int64_t>(kbit / 50, 1) * 50)};
}

Finding about_codecs(const Conditions& now) {
  constexpr std::string_view kRemedy =
      "Set the encoder to H.264 and AAC (FFmpeg: -c:v libx264 -pix_fmt yuv420p -c:a aac).";
  const InputFormat& format = now.format;
  const auto advice = [&](Advice::Severity severity, const char* headline, const std::string& what) {
    return Advice{kCodec, severity, headline, fmt::format("{} {}", what, kRemedy)};
  };
  if (format.lacks_tables) {
    return Advice{
        kCodec, kFault, "No program tables",
        "The input has no PAT and PMT with a right CRC, so players cannot find its tracks. Have the "
        "muxer repeat them at least twice a second (FFmpeg: -pat_period 0.1)."};
  }
  if (!format.known) return std::nullopt;
  if (format.video.empty())
    return advice(kFault, "No picture", "The input has no video, or none in a known codec.");
  if (format.video != "H.264")
    return advice(kFault, "Wrong codec",
                  fmt::format("The video is {}, which most browsers cannot play.", format.video));
  if (format.lacks_parameter_sets) {
    return Advice{kCodec, kFault, "Joiners get no picture",
                  "The keyframes lack the SPS and PPS, so viewers who join cannot decode the video. Have the "
                  "encoder repeat them in every keyframe (FFmpeg: -bsf:v dump_extra; x264: repeat-headers=1; "
                  "GStreamer: h264parse config-interval=-1)."};
  }
  if (format.open_gops) {
    return Advice{
        kCodec, kFault, "Wrong keyframes",
        "The keyframes are not IDR frames, so browsers that join get no picture. Use closed GOPs: take "
        "open-gop and intra-refresh out of the encoder's options."};
  }
  if (format.studio_profile)
    return advice(
        kWarning, "Wrong codec",
        "The video is H.264 in 10 bits, 4:2:2 or 4:4:4, which phones and some browsers cannot play.");
  if (format.audio.empty() || format.audio == "AAC") return std::nullopt;
  return advice(kWarning, "Wrong codec",
                fmt::format("The sound is {}, which browsers may not play.", format.audio));
}

Finding about_audio(const Conditions& now) {
  const InputFormat& format = now.format;
  if (format.missing_audio.empty()) return std::nullopt;
  const bool all = std::ssize(format.missing_audio) == format.audio_tracks;
  return Advice{kAudio, kWarning, all ? "No audio" : "Audio track missing",
                fmt::format("The picture goes on, but no audio comes in{}. Check the encoder's audio source.",
                            all ? "" : fmt::format(" for {}", fmt::join(format.missing_audio, ", ")))};
}

Finding about_door(const Conditions& now) {
  using enum Conditions::Door::State;
  const Conditions::Door& door = now.door;
  const std::string test = fmt::format(
      "Open the link on another network, such as a phone's. If it does not play, check that {} leads to this "
      "machine "
      "(--public), and that the firewall and the router let UDP and TCP port {} in{}.",
      door.name, door.port, door.mapping.empty() ? "" : "; " + door.mapping);
  if (door.state == kNoNetwork)
    return Advice{kDoor, kFault, "No network", "This machine has no network. Check its cable or its Wi-Fi."};
  if (door.state == kNeverReached) {
    // After a move to another machine, the audience may know only the other trackers.
    const bool served = now.heads.viewers() > door.last_viewers &&
                        now.heads.voted_playing_share() >= Headcount::kUsuallyPlaying;
    return Advice{kDoor, served ? kWarning : kDoubt, "Not reached yet",
                  "Nobody has reached this machine from outside yet. " + test};
  }
  if (door.state == kReached) return std::nullopt;
  return Advice{
      kDoor, door.last_viewers < Conditions::Door::kTooManyToVanish ? kDoubt : kFault, "Cut off",
      fmt::format("The audience of {} fell silent without leaving, so this machine may be cut off. {}",
                  door.last_viewers, test)};
}

std::string add_an_edge(const std::vector<std::string>& regions) {
  std::vector<std::string> named = regions;
  std::erase(named, "");
  return named.empty() ? "Add an edge: run `mixcast edge` on another server."
                       : fmt::format("Add an edge in {}: run `mixcast edge --region` on another server.",
                                     fmt::join(named, " and in "));
}

Finding about_capacity(const Conditions& now) {
  const std::vector<std::string> full = full_regions(now);
  if (full.empty()) return std::nullopt;
  return Advice{kCapacity, kWarning, "Edges are full",
                "The edges have little or no room left, so newcomers are sent further away, or must wait. " +
                    add_an_edge(full)};
}

std::string why_unserved(const Conditions& now) {
  if (const auto full = full_regions(now); !full.empty()) return "The edges are full. " + add_an_edge(full);
  if (now.heads.trouble_is_local())
    return "They share few addresses, so the line of an office or a venue is probably too narrow. A lower "
           "quality would help them.";
  if (!now.edges.empty() && now.shed == 0)
    return "The edges have room, so the viewers' own lines may be too narrow: offer a lower quality. If it "
           "is the viewers of one edge, check its line against its --upload-kbps.";
  if (now.heads.by_http >= now.heads.due() && now.shed == 0)
    return "They take the video from a server, so their own lines may be too narrow, or this server's full: "
           "offer a lower quality, or add an edge.";
  if (!now.origin_has_neighbors)
    return "None of them has a link to the origin: check --public and the firewall.";
  if (now.shed > 0) {
    return fmt::format(
        "There is too little upload, and {} must wait for a place. Relays with {:.0f} Mbit/s in all would "
        "let them in: "
        "run `mixcast relay` on a server.",
        now.shed, std::ceil(now.shortfall().to_kbps() / 1000));
  }
  if (now.need() > now.supply())
    return "There is too little upload for this bitrate: lower it, or add a relay.";
  return "If that lasts, lower the bitrate, or run `mixcast relay` on a server.";
}

Finding about_audience(const Conditions& now) {
  const Headcount& heads = now.heads;
  if (now.stream == Rate{} || (heads.trouble() == Headcount::Trouble::kNone && now.shed == 0))
    return std::nullopt;
  const bool shut_out =
      now.shed > 0 || heads.playing_share() < std::min(Headcount::kUsuallyPlaying, heads.on_time_share());
  const std::string what =
      shut_out ? fmt::format("{:.0f}% of the viewers have no picture.", 100 * (1 - heads.playing_share()))
               : fmt::format("Viewers play only {:.1f}% of the video on time.", 100 * heads.on_time_share());
  return Advice{kAudience, heads.trouble() == Headcount::Trouble::kMuch ? kFault : kWarning,
                shut_out ? "Viewers wait" : "Viewers skip", fmt::format("{} {}", what, why_unserved(now))};
}

std::string list_of(const std::vector<Address>& hosts) {
  std::vector<std::string> names;
  for (const Address& host : hosts) {
    const std::string name = host.to_string();
    names.push_back(host.port == 0 ? name.substr(0, name.rfind(':')) : name);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

Finding about_trackers(const Conditions& now) {
  if (now.silent_trackers.empty()) return std::nullopt;
  return Advice{
      kTrackers, kWarning, "Tracker lost",
      fmt::format(
          "No answer from tracker {}. Viewers join through the others. Start `mixcast tracker` there again.",
          list_of(now.silent_trackers))};
}

Finding about_relays(const Conditions& now) {
  if (now.missing_relays.empty()) return std::nullopt;
  return Advice{kRelays, kWarning, "Relay lost",
                fmt::format("No word from relay {}, so its upload is missing. Start `mixcast relay` there.",
                            list_of(now.missing_relays))};
}

Finding about_edges(const Conditions& now) {
  constexpr std::size_t kMostNamed = 5;
  const std::span<const std::string> lost = now.lost_edges;
  if (lost.empty()) return std::nullopt;
  const bool feeds_nobody = now.edges.empty() && !now.origin_has_neighbors;
  return Advice{
      kEdges, feeds_nobody ? kDoubt : kWarning, "Edge lost",
      fmt::format(
          "No word from edge {}{}, so {}. Start `mixcast edge` there again, or press Drain to do without it.",
          fmt::join(lost.first(std::min(lost.size(), kMostNamed)), ", "),
          lost.size() > kMostNamed ? fmt::format(" and {} more", lost.size() - kMostNamed) : "",
          feeds_nobody ? "the mesh gets no video, and this machine may be cut off"
                       : "the other servers have its viewers")};
}

Finding about_standby(const Conditions& now) {
  if (!now.standby) return std::nullopt;
  constexpr const char* kOneDisk = " What is published is on one disk only.";
  const standby::Status& status = *now.standby;
  if (status.no_fit_server) return Advice{kNoFitServer, kFault, "No fit server", *status.no_fit_server};
  if (status.withheld) return Advice{kNoFitServer, kFault, "No second disk", *status.withheld};
  const std::string why = status.no_failover.value_or("it cannot be told why");
  if (!status.acting && !status.partner_acts && status.lacks_etcd) {
    return Advice{kStandby, kFault, "No acting origin",
                  fmt::format("Nothing is being published: no partner is on air, and this server cannot be "
                              "elected without etcd. "
                              "Start etcd again, and it takes over by itself. In detail: {}.",
                              why)};
  }
  if (!status.acting && !status.partner_acts)
    return Advice{kStandby, kFault, "No acting origin", fmt::format("No origin has been elected: {}.", why)};
  if (status.no_failover) {
    return Advice{kStandby, status.acting ? kWarning : kDoubt, "No failover",
                  fmt::format("There is no failover: {}.{}", why, status.one_disk ? kOneDisk : "")};
  }
  if (status.one_disk)
    return Advice{kStandby, kWarning, "One disk", fmt::format("The standby does not keep up.{}", kOneDisk)};
  if (status.input_on_one_disk)
    return Advice{kStandby, kWarning, "One disk",
                  "Some input has not been copied between the servers yet. Keep both disks until it has."};
  if (!status.no_copies) return std::nullopt;
  return Advice{kStandby, kWarning, "No copies",
                fmt::format("The partner's recording is not being copied ({}).", *status.no_copies)};
}

Finding about_damage(const Conditions& now) {
  if (!now.standby || now.standby->damaged == 0) return std::nullopt;
  return Advice{kDisk, kWarning, "Recording damaged",
                fmt::format("{} stored segments cannot be read, and no partner has replaced them yet. Check "
                            "this server's disk, and keep the partner running.",
                            now.standby->damaged)};
}

Finding about_disk(const Conditions& now) {
  if (now.disk_lasts.value_or(kTimeToFreeDisk) >= kTimeToFreeDisk) return about_damage(now);
  return Advice{
      kDisk, kWarning, "Disk nearly full",
      fmt::format("The disk will be full in {} min, and that stops the show. Free some room, as "
                  "with `mixcast archive prune --data {} --keep-mb N`, or restart with --oldest-gives-way.",
                  *now.disk_lasts / 1min, now.data)};
}

Finding about_certificate(const Conditions& now) {
  if (!now.certificate_expired) return std::nullopt;
  return Advice{
      kCertificate, kFault, "Certificate expired",
      "The certificate has expired, so browsers refuse this server's watch page. Replace the files of "
      "--web-cert and --web-key."};
}

}  // namespace

std::vector<std::string> full_regions(const Conditions& now) {
  std::map<std::string, double> spare;
  for (const Conditions::Edge& edge : now.edges) spare[edge.region] += kNearlyFull - std::min(edge.load, 1.0);
  std::vector<std::string> full;
  for (const auto& [region, share] : spare) {
    if (share <= 0) full.push_back(region);
  }
  return full;
}

const Advice* why_off_air(const std::vector<Advice>& advice) {
  const auto cause = std::ranges::find_if(advice, [](const Advice& each) {
    return each.topic == kHoldup || each.topic == kNoVideo || each.topic == kNoFitServer;
  });
  return cause == advice.end() ? nullptr : &*cause;
}

std::vector<Advice> advise(const Conditions& conditions) {
  // While the audience is split, its figures mean nothing.
  if (conditions.rival) {
    return {{kRival, kFault, "Two origins",
             fmt::format(
                 "Another origin, at {}, is broadcasting with this event's key, and viewers follow the one "
                 "that started last. Stop one of them.",
                 conditions.rival->to_string())}};
  }
  std::vector<Advice> advice;
  for (const auto about : {about_holdup, about_door, about_codecs, about_audio, about_ladder, about_bitrate,
                           about_keyframes, about_buffer, about_relays, about_edges, about_capacity,
                           about_trackers, about_standby, about_disk, about_certificate, about_audience}) {
    // The show is the acting origin's to judge.
    if (conditions.stands_by() && about != about_standby && about != about_disk && about != about_certificate)
      continue;
    if (Finding finding = about(conditions)) advice.push_back(std::move(*finding));
  }
  return advice;
}

}  // namespace mixcast
