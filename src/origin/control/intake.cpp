#include "origin/control/intake.h"

#include <fcntl.h>
#include <poll.h>

#include <ranges>
#include <utility>

#include "origin/api/controls.h"
#include "platform/os/backlog.h"
#include "platform/os/stop.h"

namespace mixcast {
namespace {

constexpr int kStartLimitMs = 20'000;
constexpr int kLookMs = 100;
// Whoever hammers an ingest port must not flood the log.
constexpr std::size_t kMaxNewsPerSecond = 8;

bool is_ready(const std::string& line) { return line.starts_with("ready"); }

bool is_loss(const std::string& line) { return line.starts_with("lost"); }

std::vector<std::string> ingest_words(const std::vector<Source>& sources, const InputPlan& plan) {
  std::error_code ignored;
  std::vector<std::string> words{
      std::filesystem::read_symlink("/proc/self/exe", ignored).replace_filename("mixcast-ingest")};
  std::ranges::copy(plan.to_words(), std::back_inserter(words));
  for (const Source& source : sources) {
    words.push_back(source.kind);
    if (source.is_on_network()) words.push_back(source.address.to_string());
    if (!source.senders.empty()) words.back() += "?" + source.senders;
    if (source.kind == "file") words.push_back(source.path);
  }
  return words;
}

}  // namespace

Intake::Intake(const std::vector<Source>& sources, InputPlan plan, const Path& data,
               const Retention& retention, api::Controls& controls, const std::string& stream_id)
    : kind_(sources.front().kind) {
  auto log = InputLogFolder::create(data, retention).or_else(warn);
  if (kind_ == "stdin" && plan.to_words().empty()) {
    video_.reading = Fd{dup(STDIN_FILENO)};
    return;
  }
  plan.marks_connections = true;
  if (log) log_.emplace(std::move(*log));
  if (log) plan.log_folder = input_log_in(data);
  if (sources.front().is_on_network()) controls_ = &controls;
  opened_ = host_now();
  video_ = Pipe::open();
  news_ = Pipe::open();
  put_off_roll_call(fd());
  // What does not fit is lost: news must never hold up the video.
  for (const Fd* end : {&news_.reading, &news_.writing}) fcntl(end->get(), F_SETFL, O_NONBLOCK);
  command_ = {.words = ingest_words(sources, plan),
              .secrets = {"MIXCAST_STREAM_ID=" + stream_id},
              .output = video_.writing.get(),
              .errors = news_.writing.get()};
  for (const Source& source : sources) {
    std::ranges::copy(source.settings, std::back_inserter(command_.secrets));
    if (!certificate_) certificate_ = source.certificate;
  }
  if (const auto ready = run_ingest().and_then([&] { return await_ready(); }); !ready)
    trouble_ = ready.error();
}

Result<> Intake::run_ingest() {
  Command command = command_;
  if (certificate_) {
    command.secrets.push_back("MIXCAST_TLS_CHAIN=" + certificate_->chain);
    command.secrets.push_back("MIXCAST_TLS_KEY=" + certificate_->key);
    // The web server warns of the same files.
    auto pair = tls_ ? tls_ : http::follow_certificate({certificate_->chain, certificate_->key});
    if (!pair) return fail("{}", pair.error());
    tls_ = std::move(*pair);
  }
  if (tls_) command.secrets.push_back("MIXCAST_TLS_PAIR=" + http::pair_as_pem(*tls_()));
  Fd orders;
  if (controls_ != nullptr) {
    orders = controls_->ingest.connect();
    command.input = orders.get();
    command.secrets.push_back("MIXCAST_STREAM_KEY=" + controls_->store->now()->stream_key);
    if (const auto& admissions = controls_->admissions)
      command.secrets.push_back("MIXCAST_ADMISSIONS=" + admissions->folder().string());
  }
  return Child::start(command).map([&](Child child) {
    ingest_.emplace(std::move(child));
    exit_.reset();
  });
}

Result<> Intake::await_ready() {
  pollfd news{news_.reading.get(), POLLIN};
  // In steps, since a time for which the machine was frozen must not count.
  for (int waited = 0; waited < kStartLimitMs && poll(&news, 1, kLookMs) <= 0;) waited += kLookMs;
  const std::vector<std::string> lines = read_news();
  if (lines.empty()) return fail("mixcast-ingest did not start");
  if (!is_ready(lines.front())) return fail("{}", lines.front());
  early_news_.assign(lines.begin() + 1, lines.end());
  return {};
}

bool Intake::is_paused(bool wakes) {
  if (ingest_ && !exit_) exit_ = ingest_->poll();
  const bool paused = ingest_ && (exit_ ? exit_->crashed : ingest_->is_paused());
  if (paused && wakes) ingest_->resume();
  return paused;
}

Result<std::vector<std::string>> Intake::tend() {
  if (!video_.writing) return {};
  if (ingest_ && !exit_) exit_ = ingest_->poll();
  std::vector<std::string> news = read_news();
  if (ingest_ && !exit_) {
    if (std::ranges::any_of(news, is_ready)) trouble_.reset();
    return news;
  }
  if (exit_ && (kind_ == "file" || (kind_ == "stdin" && !exit_->crashed))) {
    ingest_.reset();
    if (exit_->crashed) return fail("mixcast-ingest crashed, and the file cannot go on from where it was");
    if (!exit_->ok()) return fail("the input failed{}", news.empty() ? "" : ": " + news.back());
    video_.writing = {};
    return news;
  }
  if (exit_ && exit_->crashed && !trouble_) {
    news.emplace_back("mixcast-ingest crashed and was started again; the encoder has to reconnect");
  } else if (!news.empty()) {
    trouble_ = news.back();
    news.pop_back();
  }
  if (const auto started = run_ingest(); !started) trouble_ = started.error();
  return news;
}

void Intake::end() {
  ingest_.reset();
  trouble_.reset();
  // A stop may have cut the End short. It removes the log if all of that is stored.
  if (log_ && !stop_requested()) {
    log_->discard();
    log_.reset();
  }
  video_.writing = {};
  if (!command_.words.empty()) return;     // The origin reads our own pipe to its end.
  dup2(Pipe::open().reading.get(), fd());  // The origin's next read finds the end.
}

std::vector<std::string> Intake::read_news() {
  std::string text(65'536, '\0');
  text.resize(std::max<ssize_t>(read(news_.reading.get(), text.data(), text.size()), 0));
  std::vector<std::string> lines = std::exchange(early_news_, {});
  for (const auto line : std::views::split(text, '\n')) {
    if (line.empty()) continue;
    // The last may say why the input has failed, and the export refers to the line of a loss.
    if (lines.size() >= kMaxNewsPerSecond &&
        (!is_loss(lines.back()) || std::ranges::count_if(lines, is_loss) > 1))
      lines.pop_back();
    lines.emplace_back(line.begin(), line.end());
  }
  return lines;
}

}  // namespace mixcast
