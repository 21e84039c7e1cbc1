#include "lab/check/viewer_judge.h"

namespace mixcast::lab {

ViewerJudge::ViewerJudge(const Record& record, const ViewerFacts& viewer, Duration started)
    : record_(&record),
      viewer_(viewer),
      smooth_(record.facts, viewer, started),
      stall_(started),
      figures_(started),
      minutes_(started),
      switches_(started) {}

void ViewerJudge::observe(Tally& tally, Duration at, const Observation& observation) {
  if (running_ && at > record_->facts.duration) finish(tally, at);
  const Moment now{*record_, viewer_, tally, at};
  if (is_owed_service()) {
    smooth_.advance(now);
    stall_.advance(now);
  }
  std::visit([&](const auto& what) { see(now, what); }, observation);
}

void ViewerJudge::observe(Tally& tally, Duration at, const ViewerStats& stats) {
  figures_.sampled({*record_, viewer_, tally, at}, stats);
}

void ViewerJudge::observe_ban(Tally& tally, Duration at, int host) {
  const auto& hostile = record_->facts.hostile;
  if (!hostile.at(host)) ++tally.second(at)[Count::kHonestBanned];
  // A ban lasts for a day, so what it costs may well show only after the run.
  if (std::ranges::count(hostile, true) == 0)
    Moment{*record_, viewer_, tally, at}.broke(Promise::kSmooth,
                                               "banned a neighbor, though nobody is hostile");
}

void ViewerJudge::finish(Tally& tally, Duration at) {
  if (running_ && at >= record_->facts.duration && record_->facts.mode == Mode::kSimulation)
    figures_.cut_short({*record_, viewer_, tally, at});
  observe(tally, std::min(at, record_->facts.duration), Change::kStopped);
}

void ViewerJudge::see(const Moment& now, const Decoded& decoded) {
  figures_.decoded(decoded);
  if (!is_owed_service()) return;
  if (const auto index = record_->publications.find(decoded.segment)) smooth_.decoded(now, *index, decoded);
}

void ViewerJudge::see(const Moment& now, const Output& output) {
  figures_.played(now, output);
  if (!viewer_.honest) return;
  const auto index = record_->publications.find(output.segment);
  const auto superseded = record_->superseded.find(output.segment);
  const Publication* original = index ? &record_->publications.all()[*index]
                                : superseded != record_->superseded.end() ? &superseded->second
                                                                          : nullptr;
  stall_.played(now);
  if (original == nullptr)
    return now.broke(Promise::kExact, "played segment {}, which was never published", output.segment);
  exact_.played(now, output, *original, index);
  order_.played(now, *original);
  if (!index || !running_) return;
  smooth_.played(now, *index, output.rung);
  switches_.played(now, *original, output.rung, minutes_.played(now, *index, output.rung));
}

void ViewerJudge::see(const Moment& now, const Skipped& skip) {
  ++now.tally.second(now.at)[Count::kSkips];
  exact_.skipped(skip);
  stall_.skipped(now);
}

void ViewerJudge::see(const Moment& now, const Retry& retry) {
  figures_.retried(now);
  if (!is_owed_service()) return;
  stall_.told_to_retry(now, retry.after);
  smooth_.told_to_retry(now, retry.after);
}

void ViewerJudge::see(const Moment& now, Change change) {
  order_.changed(now, change);
  if (!running_) return;
  stall_.changed(now, change);
  // Only promise 4 tells the two apart.
  if (change == Change::kPartitioned) change = Change::kCutOff;
  figures_.changed(now, change);
  if (viewer_.honest) smooth_.changed(now, change);
  running_ = change != Change::kStopped && change != Change::kExited;
  if (!running_) figures_.count_life(now, smooth_.first_picture_at());
  if (!viewer_.honest) return;
  minutes_.changed(now, change);
  switches_.changed(now, change);
  if (running_) return;
  minutes_.finish(now, smooth_.first_picture_at());
  switches_.finish(now, minutes_);
}

}  // namespace mixcast::lab
