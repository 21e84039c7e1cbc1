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

// The sources, as one file descriptor of MPEG-TS. It runs mixcast-ingest, and again if that crashes,
// unless a file would begin again. The descriptor ends, and the event with it, only when a file or stdin
// does, or by end().
class Intake {
 public:
  // Returns once the sources' ports are open.
  static Result<Intake> start(const std::vector<Source>& sources, InputPlan plan, const Path& data,
                              const Retention& retention, api::Controls& controls,
                              const std::string& stream_id);

  [[nodiscard]] int fd() const { return video_.reading.get(); }
  [[nodiscard]] Instant opened() const { return opened_; }
  // Or it has crashed, and its successor has yet to pass on what it had logged. For an End or a stop
  // it is woken, since what waits in its sockets would go with it.
  [[nodiscard]] bool is_paused(bool wakes);
  // Once a second. Returns what the organizer should be told, or fails if the input is lost for good.
  Result<std::vector<std::string>> tend();
  // What waits behind the pipe is dropped.
  void end();

 private:
  Result<> use_certificate(const http::Certificate& certificate);
  Result<> run_ingest();
  Result<> await_ready();
  std::vector<std::string> read_news();

  api::Controls* controls_ = nullptr;  // Only for sources on the network.
  Pipe video_;
  Pipe news_;
  std::vector<std::string> early_news_;  // What came along with "ready".
  Command command_;
  http::CurrentPair tls_;      // If a source has a certificate.
  Instant opened_ = kLongAgo;  // Of stdin that is not known.
  bool plays_file_ = false;
  std::optional<InputLogFolder> log_;
  std::optional<Child> ingest_;
  std::optional<Child::Exit> exit_;  // Of that.
};

}  // namespace mixcast
