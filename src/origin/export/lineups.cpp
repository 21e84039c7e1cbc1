#include "origin/export/lineups.h"

#include <fmt/format.h>

#include "media/rung_label.h"
#include "origin/join/transcoded_rung.h"

namespace mixcast {
namespace {

// A stretch in which the tables list the same videos.
class Era {
 public:
  explicit Era(std::span<const PictureGroup> groups)
      : tables_(*groups.front().tables), videos_(tables_.videos()), groups_(videos_.size()) {
    for (const PictureGroup& group : groups) groups_[group.video].push_back(&group);
    for (std::size_t video = 0; video < videos_.size(); ++video) shares_show_.push_back(shares_show(video));
  }

  // Also returns the video of each rung.
  [[nodiscard]] std::pair<Lineup, std::vector<std::size_t>> lineup_at(const PictureGroup& group,
                                                                      const RungNamer& namer) const {
    Lineup lineup{.names = labelled_rungs(videos_)};
    lineup.is_transcoded = joiner::is_transcoded(videos_);
    lineup.is_received = is_labelled_as(Rungs::kReceived, videos_);
    lineup.is_labelled = lineup.is_transcoded || !lineup.names.empty();
    if (lineup.names.empty() && videos_.size() > 1 && namer) lineup.names = namer(group.born);
    const auto height = [&](std::size_t video) { return height_at(video, group); };
    if (lineup.is_transcoded && lineup.names.size() != videos_.size()) {
      lineup.names = {"source"};
      while (lineup.names.size() < videos_.size())
        lineup.names.push_back(fmt::format("{}p", height(lineup.names.size())));
    }
    std::vector<std::size_t> order;
    for (std::size_t video = 0; video < videos_.size(); ++video) {
      if (videos_[video].type == videos_[0].type && (shares_show_[video] || !lineup.names.empty()))
        order.push_back(video);
    }
    const auto is_like_first = [&](std::size_t video) {
      return height(video) == height(0) && (height(0) != 0 || is_in_main_program(video));
    };
    if (lineup.names.empty() && std::ranges::all_of(order, is_like_first)) order = {0};
    if (!lineup.is_labelled) sort_by_height(order, group);
    for (const std::size_t video : order) {
      const std::size_t place = lineup.rungs.size();
      lineup.rungs.push_back(
          {place < lineup.names.size() ? lineup.names[place] : fmt::format("r{}", place), height(video)});
    }
    return {lineup, order};
  }

  [[nodiscard]] bool is_in_main_program(std::size_t video) const {
    return lists(tables_.main(), videos_[video]);
  }

 private:
  static bool lists(const ProgramMap& program, const ElementaryStream& stream) {
    return std::ranges::count(program.streams, stream.pid, &ElementaryStream::pid) > 0;
  }

  // Another show of a multiplex has sound of its own, and keyframes of its own.
  [[nodiscard]] bool shares_show(std::size_t video) const {
    for (const ProgramMap& program : tables_.programs()) {
      const auto is_shared = [&](const ElementaryStream& each) { return lists(tables_.main(), each); };
      if (lists(program, videos_[video]) && (program.first(ElementaryStream::Kind::kAudio) == nullptr ||
                                             std::ranges::any_of(program.streams, is_shared)))
        return true;
    }
    std::set<std::int64_t> keyframes;
    for (const PictureGroup* group : groups_[0]) keyframes.insert(group->times.front());
    const auto lines_up = [&](const PictureGroup* group) { return keyframes.contains(group->times.front()); };
    return 2 * std::ranges::count_if(groups_[video], lines_up) >=
           std::min(std::ssize(groups_[video]), std::ssize(keyframes));
  }

  // 0 if that video never came.
  [[nodiscard]] int height_at(std::size_t video, const PictureGroup& group) const {
    const std::vector<const PictureGroup*>& own = groups_[video];
    if (video == group.video || own.empty()) return own.empty() ? 0 : group.height;
    const auto next = std::ranges::upper_bound(own, group.times[group.times.size() / 2], {},
                                               [](const PictureGroup* each) { return each->times.front(); });
    const bool is_yet_to_begin = next == own.begin() || (next != own.end() && next[-1]->part != group.part &&
                                                         (*next)->part == group.part);
    return (is_yet_to_begin ? *next : next[-1])->height;
  }

  // A video whose height is not known keeps its place.
  void sort_by_height(std::vector<std::size_t>& order, const PictureGroup& group) const {
    const auto height = [&](std::size_t video) { return height_at(video, group); };
    std::vector<std::size_t> known;
    std::ranges::copy_if(order, std::back_inserter(known), height);
    std::ranges::stable_sort(known, std::greater{}, height);
    for (auto next = known.begin(); std::size_t & video : order) {
      if (height(video) != 0) video = *next++;
    }
  }

  const ProgramTables& tables_;
  std::vector<ElementaryStream> videos_;
  std::vector<std::vector<const PictureGroup*>> groups_;  // By video, as is the next.
  std::vector<bool> shares_show_;
};

}  // namespace

Lineups::Lineups(std::span<const PictureGroup> groups, const RungNamer& namer) {
  const auto differ = [](const PictureGroup& one, const PictureGroup& next) {
    return one.tables != next.tables && one.tables->videos() != next.tables->videos();
  };
  while (!groups.empty()) {
    const std::size_t last = std::ranges::adjacent_find(groups, differ) - groups.begin();
    const auto alike = groups.first(std::min(last + 1, groups.size()));
    const Era era{alike};
    for (const PictureGroup& group : alike) {
      const auto [lineup, order] = era.lineup_at(group, namer);
      if (all.empty() || all.back() != lineup) all.push_back(lineup);
      Role& role = roles.emplace_back(Role{all.size() - 1});
      if (const auto found = std::ranges::find(order, group.video); found != order.end()) {
        role.place = found - order.begin();
      } else if (era.is_in_main_program(group.video)) {
        role.camera =
            group.video - std::ranges::count_if(order, [&](auto each) { return each < group.video; });
      }
    }
    groups = groups.subspan(alike.size());
  }
}

bool Lineups::has_ladder() const {
  return std::ranges::any_of(all, [](const Lineup& each) { return each.rungs.size() > 1; });
}

}  // namespace mixcast
