#include "lab/run/disks.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "lab/record/fingerprint.h"
#include "origin/archive/evidence.h"

namespace mixcast::lab {
namespace {

namespace fs = std::filesystem;

// There is nothing to copy before the origin has made its folder.
void copy_folder(const fs::path& from, const fs::path& to) {
  if (fs::exists(from))
    fs::copy(from, to, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
}

}  // namespace

std::vector<ArchiveListing::Entry> read_archive(const Commands& commands, const fs::path& data,
                                                bool was_old) {
  const auto output = [&](const char* verb) {
    Command command = commands.archive(verb, data);
    if (was_old) command.emplace_back("--accept-holes");  // What an old disk has lost is rightly named.
    return output_of(command).value_or("");
  };
  const std::string exported = output("export");
  std::istringstream listing(output("list"));
  Reader stream(as_bytes(exported));
  std::vector<ArchiveListing::Entry> entries;
  for (std::string line; std::getline(listing, line);) {
    const auto entry = nlohmann::json::parse(line, nullptr, false);
    if (!entry.is_object()) continue;
    const ByteView bytes = stream.bytes(entry.value("bytes", std::size_t{0}));
    const bool agree = sha256_of(bytes) == entry.value("sha256", "");
    entries.push_back(
        {entry.value("segment", SegmentId{-1}), bytes.size(), agree ? fingerprint_of(bytes) : 0});
  }
  return entries;
}

Disks::Disks(const Scenario& scenario, fs::path folder) : folder_(std::move(folder)) {
  runs_.push_back({.listed = Duration::max()});
  for (const EventSpec& event : scenario.events) {
    if (event.action == Action::kOriginRestart && event.disk == Disk::kOld) backups_.push_back({event.at});
  }
}

void Disks::back_up(Duration now) {
  for (Backup& backup : backups_) {
    if (backup.taken || now < backup.restart - kOldDiskAge) continue;
    backup.taken = now;
    copy_folder(data(), backup_path(backup.restart));
  }
}

void Disks::end_run(Duration at, Disk next) {
  copy_folder(data(), run_path(runs_.size() - 1));
  // It stands for the disk itself, and a copy of a killed origin's folder would fail its export.
  if (mixcast::Disk disk; fs::exists(data())) notice_restore(run_path(runs_.size() - 1), disk).or_else(warn);
  runs_.back().listed = at;
  runs_.push_back({.started = Duration::max(), .listed = Duration::max()});
  if (next == Disk::kKept) return;
  fs::remove_all(data());
  runs_.back().disk_as_of = Duration::min();
  if (next == Disk::kEmpty) return;
  copy_folder(backup_path(at), data());
  runs_.back().disk_as_of = *std::ranges::find(backups_, at, &Backup::restart)->taken;
}

std::vector<ArchiveListing> Disks::list(const Commands& commands) const {
  std::vector<ArchiveListing> listings = runs_;
  bool was_old = false;
  for (std::size_t run = 0; run < listings.size(); ++run) {
    was_old = was_old || listings[run].disk_as_of != Duration::max();
    const fs::path folder = run + 1 < listings.size() ? run_path(run) : data();
    if (fs::exists(folder)) listings[run].entries = read_archive(commands, folder, was_old);
  }
  return listings;
}

fs::path Disks::backup_path(Duration restart) const {
  return folder_ / fmt::format("old-{}", restart.count());
}

fs::path Disks::run_path(std::size_t run) const { return folder_ / fmt::format("run-{}", run); }

}  // namespace mixcast::lab
