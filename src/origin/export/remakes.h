#pragma once

#include "origin/export/encoder.h"
#include "origin/export/reel.h"

// Which pictures of an export cannot be copied, and how they are made instead.
namespace mixcast {

// One FFmpeg's job. Its pictures begin with an IDR picture, and so must those that follow them.
struct Remake {
  std::int64_t from = 0;  // It takes the place of all that is shown from then, and before `until`.
  std::int64_t until = 0;
  std::set<std::size_t> inputs;  // The groups that are decoded.
  std::string filters;
  std::string encoder;
  Bytes declared;  // Parameter sets of the pictures that follow it, for a file's header.
};

// Plans the remakes of one video track.
class RemakePlanner {
 public:
  struct Needs {
    bool is_strict = false;  // Browsers get it, whose decoders give up at the first error.
    bool is_sought = false;  // Only they do, and they begin at any keyframe.
    bool one_shape = false;  // Its container states one shape for all pixels.
  };

  RemakePlanner(const Splitter& survey, const Lineups& lineups, const Reel& reel, Needs needs, Path neighbor)
      : survey_(survey), lineups_(lineups), reel_(reel), needs_(needs), neighbor_(std::move(neighbor)) {}

  // Only the source is the recording. So a transcoded rung is made of it again in each keyframe interval in
  // which it is short, or in which the source is of two servers, of whom one has transcoded damage.
  [[nodiscard]] std::vector<Remake> of_transcoded_rung(const RungCourse& course);
  // What a player could not play as it is. Players take a file's size from its first picture, so that
  // includes the `opening`: a lower rung's groups from before the first of these.
  [[nodiscard]] Result<std::vector<Remake>> of_unplayable(const std::set<std::size_t>& opening);

 private:
  // Pictures of the source from a keyframe to the next.
  struct Interval {
    std::vector<std::size_t> groups;
    std::int64_t from = 0;
    std::int64_t until = 0;
    bool is_short = false;  // Or in doubt.
  };
  using ByEnd = std::map<std::int64_t, const PictureGroup*>;  // By the time of its last picture.

  [[nodiscard]] const PictureGroup& group(std::size_t index) const { return survey_.groups()[index]; }
  [[nodiscard]] bool goes_on(std::size_t one, std::size_t next) const;
  [[nodiscard]] std::vector<Interval> intervals_of(const RungCourse& course, const ByEnd& own) const;
  void count_pictures(std::span<Interval> intervals, const ByEnd& own) const;
  [[nodiscard]] int height_of(const RungCourse& course, std::size_t source) const;
  [[nodiscard]] std::string rung_encoder() const;
  [[nodiscard]] Result<PictureShape> shape(std::size_t index);
  // Returns the filters that give pixels the shape of most of the track's, if it must have one.
  [[nodiscard]] std::string reshaping();
  [[nodiscard]] bool is_misshapen(std::size_t index);
  // For each of those groups, which make up the track.
  [[nodiscard]] std::vector<bool> find_unplayable(std::span<const std::size_t> own, bool has_opening);
  void declare_sets(std::vector<Remake>& remakes) const;

  const Splitter& survey_;
  const Lineups& lineups_;
  const Reel& reel_;
  Needs needs_;
  Path neighbor_;
  std::map<std::size_t, Result<PictureShape>> shapes_;  // By sample.
  std::optional<PictureShape> usual_shape_;
};

}  // namespace mixcast
