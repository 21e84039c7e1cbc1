#pragma once

#include <optional>
#include <vector>

#include "media/input_plan.h"
#include "origin/api/api.h"
#include "origin/archive/kept/input_log.h"
#include "origin/control/source.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast {

// The sources, as one file descriptor of MPEG-TS. It runs mixcast-ingest, and again whenever that is
// gone. Only a file or stdin can end the descriptor, and the event with it, or fail for good.
class Intake {
 public:
  // Returns once the sources' ports are open, or with a trouble().
  Intake(const std::vector<Source>& sources, InputPlan plan, const Path& data, const Retention& retention,
         api::Controls& controls, const std::string& stream_id);

  [[nodiscard]] int fd() const { return video_.reading.get(); }
  [[nodiscard]] Instant opened() const { return opened_; }
  // Why it takes no input at present.
  [[nodiscard]] const std::optional<std::string>& trouble() const { return trouble_; }
  // Or it has crashed, and its successor has yet to pass on what it had logged. For an End or a stop
  // it is woken, since what waits in its sockets would go with it.
  [[nodiscard]] bool is_paused(bool wakes);
  // Once a second. Returns what the organizer should be told, or fails if the input is lost for good.
  Result<std::vector<std::string>> tend();
  // What waits behind the pipe is dropped.
  void end();

 private:
  Result<> run_ingest();
  Result<> await_ready();
  std::vector<std::string> read_news();

  api::Controls* controls_ = nullptr;  // Only for sources on the network.
  Pipe video_;
  Pipe news_;
  std::vector<std::string> early_news_;  // What came along with "ready".
  Command command_;
  std::optional<http::Certificate> certificate_;
  http::CurrentPair tls_;      // Of that.
  Instant opened_ = kLongAgo;  // Of stdin that is not known.
  std::string kind_;           // Of the first source.
  std::optional<InputLogFolder> log_;
  std::optional<Child> ingest_;
  std::optional<Child::Exit> exit_;  // Of that, until it has a successor.
  std::optional<std::string> trouble_;
};

}  // namespace mixcast
