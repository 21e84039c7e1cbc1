#include "origin/control/intake.h"

#include <fcntl.h>
#include <poll.h>

#include <ranges>
#include <utility>

#include "origin/api/controls.h"

namespace mixcast {
namespace {

constexpr int kStartLimitMs = 20'000;
constexpr int kLookMs = 100;
// Whoever hammers an ingest port must not flood the log.
constexpr std::size_t kMaxNewsPerSecond = 8;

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

Result<Intake> Intake::start(const std::vector<Source>& sources, InputPlan plan, const Path& data,
                             const Retention& retention, api::Controls& controls,
                             const std::string& stream_id) {
  Intake intake;
  auto log = InputLogFolder::create(data, retention).or_else(warn);
  if (sources.front().kind == "stdin" && plan.to_words().empty()) {
    intake.video_.reading = Fd{dup(STDIN_FILENO)};
    return intake;
  }
  plan.marks_connections = true;
  if (log) intake.log_.emplace(std::move(*log));
  if (log) plan.log_folder = input_log_in(data);
  if (sources.front().is_on_network()) intake.controls_ = &controls;
  intake.opened_ = host_now();
  intake.plays_file_ = sources.front().kind == "file";
  intake.video_ = Pipe::open();
  intake.news_ = Pipe::open();
  // What does not fit is lost: news must never hold up the video.
  for (const Fd* end : {&intake.news_.reading, &intake.news_.writing}) fcntl(end->get(), F_SETFL, O_NONBLOCK);
  intake.command_ = {.words = ingest_words(sources, plan),
                     .secrets = {"MIXCAST_STREAM_ID=" + stream_id},
                     .output = intake.video_.writing.get(),
                     .errors = intake.news_.writing.get()};
  for (const Source& source : sources) {
    std::ranges::copy(source.settings, std::back_inserter(intake.command_.secrets));
    if (!source.certificate || intake.tls_) continue;
    if (const auto used = intake.use_certificate(*source.certificate); !used) return fail("{}", used.error());
  }
  return intake.run_ingest().and_then([&] { return intake.await_ready(); }).map([&] {
    return std::move(intake);
  });
}

Result<> Intake::use_certificate(const http::Certificate& certificate) {
  command_.secrets.push_back("MIXCAST_TLS_CHAIN=" + certificate.chain);
  command_.secrets.push_back("MIXCAST_TLS_KEY=" + certificate.key);
  // The web server warns of the same files.
  return http::follow_certificate({certificate.chain, certificate.key}).map([&](http::CurrentPair pair) {
    tls_ = std::move(pair);
  });
}

Result<> Intake::run_ingest() {
  Command command = command_;
  if (tls_) command.secrets.push_back("MIXCAST_TLS_PAIR=" + http::pair_as_pem(*tls_()));
  Fd orders;
  if (controls_ != nullptr) {
    orders = controls_->ingest.connect();
    command.input = orders.get();
    command.secrets.push_back("MIXCAST_STREAM_KEY=" + controls_->store->now()->stream_key);
    if (const auto& admissions = controls_->admissions)
      command.secrets.push_back("MIXCAST_ADMISSIONS=" + admissions->folder().string());
  }
  return Child::start(command).map([&](Child child) { ingest_.emplace(std::move(child)); });
}

Result<> Intake::await_ready() {
  pollfd news{news_.reading.get(), POLLIN};
  // In steps, since a time for which the machine was frozen must not count.
  for (int waited = 0; waited < kStartLimitMs && poll(&news, 1, kLookMs) <= 0;) waited += kLookMs;
  const std::vector<std::string> lines = read_news();
  if (lines.empty()) return fail("mixcast-ingest did not start");
  if (!lines.front().starts_with("ready")) return fail("{}", lines.front());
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
  if (!ingest_) return {};
  const auto exit = exit_ ? std::exchange(exit_, std::nullopt) : ingest_->poll();
  std::vector<std::string> news = read_news();
  if (!exit) return news;
  ingest_.reset();
  if (exit->ok()) {
    video_.writing = {};
    return news;
  }
  if (!exit->crashed) return fail("the input failed{}", news.empty() ? "" : ": " + news.back());
  if (plays_file_) return fail("mixcast-ingest crashed, and the file cannot go on from where it was");
  news.emplace_back("mixcast-ingest crashed and was started again; the encoder has to reconnect");
  return run_ingest().map([&] { return news; });
}

void Intake::end() {
  ingest_.reset();
  if (log_) log_->discard();
  log_.reset();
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
    if (lines.size() >= kMaxNewsPerSecond) lines.pop_back();  // The last may say why the input has failed.
    lines.emplace_back(line.begin(), line.end());
  }
  return lines;
}

}  // namespace mixcast
