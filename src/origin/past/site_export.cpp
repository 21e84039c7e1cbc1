#include "origin/past/site_export.h"

#include <fcntl.h>

#include <regex>

#include "origin/past/hls_folder.h"
#include "origin/past/rung_slicer.h"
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

// The archive is read twice, since a rung that begins late has to be listed from the start.
class SiteExport {
 public:
  SiteExport(const StreamPlayer& play, const std::vector<std::string>& rung_names, const Path& folder)
      : play_(play), rung_names_(rung_names), folder_(folder) {}

  Result<> run() {
    return find_rungs()
        .and_then([&] { return play_([&](const Segment& segment) { return add(segment); }); })
        .and_then([&] { return write_batch(); })
        .and_then([&] { return write_playlists(); })
        .and_then([&] { return write_page(); });
  }

 private:
  Result<> find_rungs() {
    LadderSplitter survey{rung_names_};
    const auto visit = [&, count = SegmentId{0}](Segment segment) mutable {
      const Instant now{segment.born.time_since_epoch()};
      segment.id = ++count;
      survey.add(now, std::move(segment));
      while (survey.poll(now)) continue;
      return Result<>{};
    };
    return play_(visit).map([&] {
      for (const RungInfo& rung : rungs_on_offer(survey.ladder())) {
        if (!is_audio(rung)) rungs_.emplace_back(rung.name, HlsFolder{folder_ / rung.name});
      }
    });
  }

  Result<> add(const Segment& segment) {
    const bool is_full = !batch_.empty() && segment.keyframe &&
                         std::chrono::abs(segment.born - batch_.front().born) >= kLeadIn;
    Result<> written = is_full ? write_batch() : Result<>{};
    batch_.emplace_back(segment).id = ++count_;  // Two clips may be of one segment.
    return written;
  }

  Result<> write_batch() {
    const RungSlicer slicer{rung_names_, std::exchange(lead_in_, batch_), std::exchange(batch_, {})};
    for (auto& [name, rung] : rungs_) {
      for (Segment& version : slicer.versions_of(name)) {
        if (auto added = rung.add(std::move(version)); !added) return added;
      }
    }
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

  const StreamPlayer& play_;
  const std::vector<std::string>& rung_names_;
  const Path& folder_;
  std::deque<std::pair<std::string, HlsFolder>> rungs_;
  std::vector<Segment> lead_in_;
  std::vector<Segment> batch_;
  SegmentId count_ = 0;
};

}  // namespace

Result<> export_site(const StreamPlayer& play, const std::vector<std::string>& rung_names,
                     const Path& folder) {
  namespace fs = std::filesystem;
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) return fail("--site: cannot make {}: {}", folder.string(), error.message());
  if (!fs::is_empty(folder, error)) return fail("--site: {} is not empty", folder.string());
  return SiteExport{play, rung_names, folder}.run().or_else([&](const std::string&) {
    for (const fs::directory_entry& written : fs::directory_iterator{folder, error})
      fs::remove_all(written, error);
  });
}

}  // namespace mixcast::past
