// The commands that only touch files: keygen, archive and config.

#include <fmt/format.h>

#include "base/crypto/hex.h"
#include "cli/command.h"
#include "cli/settings.h"
#include "media/cargo.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/kept/input_log.h"
#include "origin/archive/key_file.h"
#include "origin/archive/retention.h"
#include "origin/archive/rung_names.h"
#include "origin/export/export.h"
#include "origin/export/listing.h"
#include "origin/export/stored_takes.h"
#include "origin/past/site_export.h"

namespace mixcast {
namespace {

struct ArchiveFlags {
  Path data;
  Path out;
  Path site;
  Excerpt excerpt;
  std::string take;
  std::string rung;
  bool accept_holes = false;
  std::uint64_t keep_mb = 0;
};

Result<> print(std::span<const std::byte> bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() && std::fflush(stdout) == 0)
    return {};
  return fail_errno("cannot write to stdout");
}

Result<> print_line(const std::string& line) {
  return print(std::as_bytes(std::span<const char>{line + '\n'}));
}

std::string entry_for(const Segment& segment) {
  return fmt::format(R"({{"segment":{},"bytes":{},"sha256":"{}"}})", segment.id, segment.size,
                     sha256_hex(segment.media));
}

Result<> print_media(const Segment& segment) { return print(std::as_bytes(std::span{segment.media})); }

Result<> weigh(const char* what, const std::vector<std::string>& missing, const ArchiveFlags& flags) {
  if (flags.accept_holes) std::ranges::for_each(missing, warn);
  if (flags.accept_holes || missing.empty()) return {};
  return fail(
      "the {} is not complete: {}. Take it from a partner or a backup, let this server catch up, or give "
      "--accept-holes",
      what, fmt::join(missing, "; "));
}

Result<> print_list(const ArchiveFlags& flags) {
  const SegmentLines listing = take_listing(flags.data, entry_for);
  for (const std::string& line : listing.lines) {
    if (auto printed = print_line(line); !printed) return printed;
  }
  return listing.holes.and_then([&](const std::set<std::string>& holes) {
    return weigh("list", {holes.begin(), holes.end()}, flags);
  });
}

Result<> print_events(const Path& folder) {
  return Recording::open(folder).and_then([](const Recording& recording) {
    std::string table = "event  began                length     MB";
    for (const Event& event : recording.events()) {
      table += fmt::format("\n{:>5}  {}  {:>8} {:6}{}", event.name, to_local_time(event.began()),
                           to_offset(event.last_born - event.began()), event.bytes / 1'000'000,
                           !event.published() ? "  never published"
                           : event.ended()    ? ""
                                              : "  not ended");
    }
    return print_line(table).map([&] { std::ranges::for_each(recording.holes(), warn); });
  });
}

Result<> judge(const Recording& recording, bool is_written, const ArchiveFlags& flags) {
  std::ranges::for_each(recording.remarks(), inform);
  if (const auto& gaps = recording.input_gaps(); !gaps.empty())
    warn(fmt::format("video was lost on its way to the origin, first at {} ({} time(s) in all)",
                     to_local_time(*gaps.begin()), gaps.size()));
  for (const auto [first, last] : recording.replaced())
    inform(fmt::format(
        "some video is stored twice, as after a failover; --segments {}-{} exports the unused copy", first,
        last));
  const Result<> whole = weigh("export", recording.missing(), flags);
  if (!recording.unheard()) return whole;
  if (flags.accept_holes || !whole || !is_written) return warn(*recording.unheard()), whole;
  return fail(
      "the export is not confirmed: {}. That is the only doubt. Start the partner, and export again. If its "
      "disk is gone, give --accept-holes",
      *recording.unheard());
}

Result<> print_takes(const Path& folder) {
  std::string table = "take              began                  length     MB";
  for (const StoredTake& take : StoredTake::list(folder)) {
    table += fmt::format("\n{}  {}  {:>8} {:6}", take.name(), to_local_time(take.began()),
                         to_offset(take.last_born() - take.began()), take.bytes() / 1'000'000);
  }
  return print_line(table);
}

// What is meant for a player would show only gray pictures.
StreamPlayer refusing_carried(const StreamPlayer& play) {
  return [play](const SegmentVisitor& visit) {
    LatestTables latest;
    return play([&](const Segment& segment) -> Result<> {
      latest.observe(segment.media);
      if (!segment.keyframe || !cargo::is_in(segment.media, latest.tables())) return visit(segment);
      return fail(
          "this event was carried (--carry), so no player can play its archive; record at your packager. "
          "Without --out and --site, stdout gets the carried form");
    });
  };
}

Result<> write_out(const StreamPlayer& play, const ArchiveFlags& flags) {
  if (flags.site.empty() && flags.out.empty() && flags.rung.empty()) return play(print_media);
  const auto names = read_rung_names(flags.data);
  if (!names) return fail("{}", names.error());
  const Remux::Order order{.rung = flags.rung, .namer = *names};
  const auto write = [](ByteView bytes) { return print(std::as_bytes(bytes)); };
  return (!flags.site.empty() ? past::export_site(refusing_carried(play), flags.site, order)
          : flags.out.empty() ? export_stream(play, write, order)
                              : export_recording(refusing_carried(play), flags.out, order))
      .and_then([&](const Omissions& missing) { return weigh("export", missing, flags); });
}

Result<> export_take(const ArchiveFlags& flags) {
  std::vector<StoredTake> takes = StoredTake::list(flags.data);
  const auto take = std::ranges::find(takes, flags.take, &StoredTake::name);
  if (take == takes.end()) return fail("--take: there is no take {}; 'archive takes' lists them", flags.take);
  const Result<> written = write_out(std::bind_front(&StoredTake::play, &*take), flags);
  return written.and_then([&] {
    return weigh("export", {take->holes().begin(), take->holes().end()}, flags);
  });
}

Result<> export_excerpt(const ArchiveFlags& flags) {
  Excerpt excerpt = flags.excerpt;
  excerpt.is_verbatim = flags.out.empty() && flags.site.empty() && flags.rung.empty();
  return Recording::open(flags.data, excerpt).and_then([&](Recording recording) {
    const auto play = [&](const SegmentVisitor& visit) {
      return recording.play(visit,
                            excerpt.is_verbatim ? joiner::Stamps::kAsRead : joiner::Stamps::kContinued);
    };
    const Result<> written = write_out(play, flags);
    const Result<> whole = judge(recording, written.has_value(), flags);
    return written ? whole : written;
  });
}

// A server may have had a flag that we cannot see, so a folder that nobody has typed is named.
void find_folder(const CLI::App& command, ArchiveFlags& flags) {
  if (command.count("--data") > 0) return;
  const auto folder = servers_data();
  if (!folder) throw CLI::RuntimeError{folder.error(), 1};
  flags.data = *folder;
  inform(fmt::format("the archive is {}", folder->string()));
}

// A folder that no origin has used must not pass for an archive in which nothing was published.
Result<> check_is_archive(const Path& folder) {
  return read_evidence(folder).and_then([&](const Evidence& evidence) -> Result<> {
    const Notes& notes = evidence.notes;
    const auto chunks = list_archive(folder);
    const auto spool = list_kept(folder);
    if (!chunks || !spool) return fail("{}", chunks ? spool.error() : chunks.error());
    if (!chunks->empty() || !spool->empty() || !notes.owed().empty() || !notes.pruned.empty()) return {};
    if (const auto logged = read_input_log(folder); !logged || !logged->empty()) return {};
    if (evidence.company == Evidence::Company::kUnsaid)
      return fail("there is no archive in {}", folder.string());
    inform(fmt::format("nothing has been recorded in {}", folder.string()));
    return {};
  });
}

void add_holes_flag(CLI::App& command, ArchiveFlags& flags) {
  // Lets a script go on with a recording that has holes. Off, so that success means that nothing is missing.
  // Give it once no partner or backup has the rest. There is no gain to measure (journal/one-archive.md).
  command.add_flag("--accept-holes", flags.accept_holes, "Succeed even if published segments are missing");
}

void add_export_flags(CLI::App& command, ArchiveFlags& flags) {
  command
      .add_option("--out", flags.out,
                  "A new .mp4, .mkv, .mov or .ts file, with breaks closed up; all but .ts need FFmpeg")
      ->type_name("FILE");
  command.add_option("--site", flags.site, "A new folder with HLS and a player, for any web host")
      ->type_name("DIR")
      ->excludes("--out");
  command
      .add_option("--event", flags.excerpt.event,
                  "Only this event: its number in 'archive events', or 'last'")
      ->type_name("N");
  command
      .add_option("--from", flags.excerpt.from,
                  "Begin at the keyframe before this: [H:]MM:SS into the event, or local time as in "
                  "'2030-05-17 19:30'")
      ->type_name("TIME");
  command.add_option("--to", flags.excerpt.to, "End at the keyframe after this")->type_name("TIME");
  const auto set_segments = [&](const std::pair<SegmentId, SegmentId>& range) {
    flags.excerpt.segments = {range.first, range.second};
  };
  command
      .add_option_function<std::pair<SegmentId, SegmentId>>(
          "--segments", set_segments, "Only these numbers, such as a version that a takeover replaced")
      ->delimiter('-')
      ->type_name("FIRST-LAST");
  command
      .add_option("--rung", flags.rung,
                  "One quality of a ladder, by its name or as in 720p; by default --out has the highest, and "
                  "stdout has all")
      ->type_name("NAME");
  command.add_option("--take", flags.take, "One server's input as it was read: its id in 'archive takes'")
      ->type_name("ID")
      ->excludes("--event", "--from", "--to", "--segments");
  add_holes_flag(command, flags);
}

}  // namespace

void add_keygen_command(CLI::App& app) {
  const auto out = std::make_shared<Path>();
  CLI::App& command = *app.add_subcommand("keygen", "Make an event's secret key, and print its channel id");
  command.add_option("--out", *out, "Where the key goes; one that is there is never replaced")
      ->type_name("FILE")
      ->required();
  set_action(command, [out] {
    return create_key_file(*out).and_then(
        [](const EventKey& key) { return print_line(to_hex(key.channel)); });
  });
}

void add_archive_command(CLI::App& app) {
  const auto flags = std::make_shared<ArchiveFlags>();
  CLI::App& archive =
      *app.add_subcommand("archive", "Read or prune what an origin has stored, even while it runs");
  archive.require_subcommand(1);
  const auto add = [&](const char* name, const char* purpose) -> CLI::App& {
    CLI::App& command = *archive.add_subcommand(name, purpose);
    command
        .add_option("--data", flags->data,
                    "The archive's folder; by default broadcast's: from MIXCAST_DATA or MIXCAST_CONFIG, or "
                    "~/.local/state/mixcast")
        ->type_name("DIR");
    command.parse_complete_callback([flags, &command] {
      find_folder(command, *flags);
      if (const auto found = check_is_archive(flags->data); !found) throw CLI::RuntimeError{found.error(), 1};
    });
    return command;
  };
  CLI::App& lister = add("list", "Print one JSON line for each segment");
  add_holes_flag(lister, *flags);
  set_action(lister, [flags] { return print_list(*flags); });
  set_action(add("events", "List the events that it holds"), [flags] { return print_events(flags->data); });
  set_action(add("takes", "List the inputs that it holds, one for each start of a server"),
             [flags] { return print_takes(flags->data); });
  CLI::App& exporter = add("export", "Write the stream to stdout, or a recording to a file");
  add_export_flags(exporter, *flags);
  set_action(exporter,
             [flags] { return flags->take.empty() ? export_excerpt(*flags) : export_take(*flags); });
  CLI::App& prune = add("prune", "Remove the oldest segments");
  prune.add_option("--keep-mb", flags->keep_mb, "How much of the newest stays, rounded up to whole files")
      ->type_name("N")
      ->transform(decimal(0, 1e9))
      ->required();
  set_action(prune, [flags] { return prune_recording(flags->data, flags->keep_mb * 1'000'000); });
}

void add_config_command(CLI::App& app) {
  set_action(*app.add_subcommand("config", "Print a commented TOML file with every role's settings"),
             [&app] { return print_line(describe_settings(app)); });
}

}  // namespace mixcast
