#pragma once

#include <atomic>
#include <map>

#include "origin/archive/kept/courier.h"
#include "origin/archive/kept/keeper_thread.h"
#include "origin/failover/host/links.h"
#include "origin/failover/host/worker.h"
#include "origin/failover/parting.h"

namespace mixcast::standby {

// Runs a Courier on the links that a member has for its copies. The member never sees those messages.
class KeptPost {
 public:
  KeptPost(const Path& data, KeeperThread& keeper, Links& links)
      : keeper_(keeper), links_(links), courier_(data, disk_) {}

  // What the member does with its links.
  void note(const Dial& dial);
  void note(const HangUp& hang_up);
  // Whether the input is not for the member.
  [[nodiscard]] bool takes(Input& input);
  // At a `rate` of zero it only finds out what it lacks.
  void ask(Instant now, std::optional<Rate> rate);

  // Whether this server or a partner that it reaches lacks some of the other's input.
  [[nodiscard]] bool is_on_one_disk(Instant now);
  // Whether its partners go on reading input, though this server has ended the event.
  void note_partners_go_on(Instant now, bool go_on);
  // For a server that is about to leave after the event's end. Its partner's export would lack what only this
  // one has kept, and the other way round.
  [[nodiscard]] bool is_done(Instant now);

 private:
  struct Dialed {
    Instant next_question = kLongAgo;  // kNever until the last one is answered.
    bool answered = false;
    Instant level_at = kLongAgo;

    [[nodiscard]] bool is_behind(Instant now) const;
  };

  void answer(const LinkMessage& question);
  void take(const LinkMessage& answer);
  void note_standing(LinkId link, Courier::Standing standing);
  void post(std::function<void()> job);

  KeeperThread& keeper_;
  Links& links_;

  // Under the mutex.
  std::mutex mutex_;
  std::map<LinkId, Dialed> dialed_;
  std::set<LinkId> askers_behind_;
  std::optional<Rate> rate_;
  bool is_leaving_ = false;
  Parting parting_;

  // The worker's own.
  Disk disk_;
  Courier courier_;
  Worker worker_;
};

}  // namespace mixcast::standby
