#include "origin/failover/host/spares.h"

#include "origin/failover/host/insist.h"

namespace mixcast::standby {

Spares::Spares(const Path& data, const std::vector<Address>& partners, KeeperThread& keeper, Links& links)
    : keeper_(keeper), links_(links), copier_(partners), store_(data, disk_) {
  worker_.post([this](const std::stop_token& stop) {
    auto stock = insist_on([this] { return store_.take_stock(); }, stop);
    const std::lock_guard lock{mutex_};
    if (stock) news_.push_back({.inputs = std::move(*stock)});
  });
}

void Spares::advance(Instant now, bool ends, std::optional<Rate> rate) {
  take_commits();
  take_news(now);
  using enum SpareCopier::Phase;
  if (ends || is_leaving_) copier_.set_phase(now, is_sealed_ ? kSealed : kEnding);
  if (waiting_for_room_ && now >= next_try_) carry_out(*std::exchange(waiting_for_room_, std::nullopt));

  const auto route = [&]<typename Kind>(Kind& output) {
    if constexpr (std::is_same_v<Kind, Write>) {
      carry_out(std::move(output));
    } else if constexpr (requires { store_.carry_out(output); }) {
      post([this, output] { return News{.inputs = store_.carry_out(output)}; });
    } else if constexpr (requires { links_.carry_out(output); }) {
      links_.carry_out(std::move(output));
    }
  };
  while (auto output = copier_.poll(now, rate)) std::visit(route, *output);
}

bool Spares::may_leave(Instant now) {
  if (!std::exchange(is_leaving_, true)) keeper_.settle_all();
  return copier_.may_leave(now);
}

void Spares::take_commits() {
  const bool is_last = keeper_.has_settled_all();
  for (KeptCommit& commit : keeper_.take_commits()) {
    post([this, commit = std::move(commit)]() mutable {
      std::vector<Input> inputs = store_.note_written(commit);
      return News{std::move(commit.cuts), std::move(inputs)};
    });
  }
  if (is_last && !std::exchange(has_last_commit_, true)) post([] { return News{.is_sealed = true}; });
}

void Spares::take_news(Instant now) {
  std::unique_lock lock{mutex_};
  std::vector<News> all = std::exchange(news_, {});
  lock.unlock();
  for (News& news : all) {
    for (const Segment& cut : news.written) copier_.note_written(cut);
    for (Input& input : news.inputs) copier_.handle(now, std::move(input));
    is_sealed_ = is_sealed_ || news.is_sealed;
    if (news.put_off) std::tie(waiting_for_room_, next_try_) = std::pair{std::move(news.put_off), now + 1s};
  }
}

// While a write waits for room, the partner's window fills, and so it sends no more.
void Spares::carry_out(Write write) {
  post([this, write = std::move(write)] {
    return store_.has_room() ? News{.inputs = store_.carry_out(write)} : News{.put_off = write};
  });
}

void Spares::post(std::function<News()> job) {
  worker_.post([this, job = std::move(job)](const std::stop_token& stop) {
    if (stop.stop_requested()) return;
    News news = job();
    const std::lock_guard lock{mutex_};
    news_.push_back(std::move(news));
  });
}

}  // namespace mixcast::standby
