#include "origin/past/site_export.h"

#include <fcntl.h>

#include <regex>

#include "origin/export/gap_filler.h"
#include "origin/past/hls_folder.h"
#include "platform/http/assets.h"

namespace mixcast::past {
namespace {

// The tracks of that rung that the master playlist names one by one.
std::vector<int> tracks_named(const std::string& master, const std::string& rung) {
  std::vector<int> pids;
  const std::regex uri{fmt::format("[\"\n]{}/(\\d+)/", rung)};
  for (std::sregex_iterator each{master.begin(), master.end(), uri}, end; each != end; ++each)
    pids.push_back(std::stoi((*each)[1]));
  return pids;
}

std::optional<std::string> why_browsers_cannot_play(const Splitter::Track& sound) {
  for (const SoundFormat& format : sound.formats) {
    if (format.codec != "AAC" && format.codec != "MPEG audio")
      return fmt::format("the sound is {}, which browsers do not play from a site", format.codec);
  }
  return std::nullopt;
}

class SiteExport {
 public:
  SiteExport(const Remux& remux, const Path& folder) : remux_(remux), folder_(folder) {
    for (const Remux::Track& track : remux.tracks()) {
      if (track.is_video())
        rungs_.emplace_back(track.rung, HlsFolder{folder / track.rung, remux, rungs_.size()});
    }
  }

  Result<> run() {
    GapFiller filler{remux_, GapFiller::Ends::kFilled, std::bind_front(&SiteExport::add, this)};
    return filler.play().and_then([&] { return write_playlists(); }).and_then([&] { return write_page(); });
  }

 private:
  Result<> add(const Remux::Unit& unit) {
    if (unit.group) return rungs_[unit.track].second.add_picture(unit);
    for (auto& [name, rung] : rungs_) rung.add_sound_or_data(unit);
    return {};
  }

  Result<> write_playlists() {
    std::vector<HlsVariant> variants;
    for (auto& [name, rung] : rungs_) {
      if (auto finished = rung.finish(); !finished) return finished;
      if (auto variant = rung.variant()) variants.push_back(std::move(*variant));
    }
    const std::optional<std::string> master = master_playlist(variants);
    if (!master) return fail("--site: there is no H.264 or HEVC video to export");
    for (const auto& [name, rung] : rungs_) {
      const std::vector<int> pids = tracks_named(*master, name);
      if (auto split = pids.empty() ? Result<>{} : rung.split_into(pids); !split) return split;
    }
    return write_new_file(folder_ / "master.m3u8", *master);
  }

  // It is durable then, since the archive may be pruned next.
  Result<> write_page() const {
    for (const auto& [asset, name] : {std::pair{"hls.js", "hls.js"}, {"replay.html", "index.html"}}) {
      const http::Response file = http::serve_asset(asset);
      if (!file.shared_body) return fail("--site: this build of mixcast lacks {}", asset);
      if (auto written = write_new_file(folder_ / name, file.shared_body->bytes); !written) return written;
    }
    if (::syncfs(Fd{::open(folder_.c_str(), O_RDONLY | O_CLOEXEC)}.get()) != 0)
      return fail_errno("cannot write {}", folder_.string());
    return {};
  }

  const Remux& remux_;
  const Path& folder_;
  std::deque<std::pair<std::string, HlsFolder>> rungs_;
};

}  // namespace

Result<Omissions> export_site(const StreamPlayer& play, const Path& folder, Remux::Order order) {
  namespace fs = std::filesystem;
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) return fail("--site: cannot make {}: {}", folder.string(), error.message());
  if (!fs::is_empty(folder, error)) return fail("--site: {} is not empty", folder.string());
  order.every_rung = order.keeps_data = order.follows_codecs = true;
  order.needs = {.is_strict = true, .is_sought = true};
  order.why_sound_is_remade = why_browsers_cannot_play;
  order.neighbor = folder / "index.html";
  const auto write = [&](const Remux& remux) {
    return SiteExport{remux, folder}.run().map([&] { return remux.holes(); });
  };
  return plan_export(play, folder, order).and_then(write).or_else([&](const std::string&) {
    for (const fs::directory_entry& written : fs::directory_iterator{folder, error})
      fs::remove_all(written, error);
  });
}

}  // namespace mixcast::past
