// mixcast-ingest turns what encoders send into MPEG-TS on stdout. `mixcast broadcast` runs it. It is a
// program of its own so that viewers load none of its libraries, and a crash in one of them costs a reconnect
// only. Its first line on stderr begins with "ready", or says why it cannot start.
#include <csignal>
#include <thread>

#include "origin/ingest/ffmpeg.h"
#include "origin/ingest/hls/input.h"
#include "origin/ingest/listeners.h"
#include "origin/ingest/orders.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

constexpr std::string_view kUsage =
    "usage: mixcast-ingest [program N]... [transcode HEIGHT:KBPS]... [language CODE]... [rung NAME]... "
    "[marks] [log FOLDER] {test | stdin | hls | carry | file PATH | "
    "{rtmp|rtmps|srt|srt-caller|udp|whip|whips} IP:PORT[?SENDERS] ...}";

std::string setting(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

http::Certificate certificate() { return {setting("MIXCAST_TLS_CHAIN"), setting("MIXCAST_TLS_KEY")}; }

Result<Listener> listen(const std::string& protocol, const Address& address, const std::string& senders,
                        Stage& stage) {
  if (protocol == "udp") return listen_udp(address, senders, stage);
  if (stage.key().empty()) return fail("MIXCAST_STREAM_KEY is not set");
  if (protocol == "rtmp") return listen_rtmp(address, {}, stage);
  if (protocol == "rtmps")
    return http::follow_certificate(certificate()).and_then([&](const http::CurrentPair& tls) {
      return listen_rtmp(address, tls, stage);
    });
  if (protocol == "whip") return listen_whip(address, std::nullopt, stage);
  if (protocol == "whips") return listen_whip(address, certificate(), stage);
  if (protocol == "srt") return listen_srt(address, setting("MIXCAST_STREAM_ID"), stage);
  if (protocol != "srt-caller") return fail("{}", kUsage);
  return call_srt({address, setting("MIXCAST_CALL_PASSPHRASE"), setting("MIXCAST_CALL_STREAMID"),
                   std::atoi(setting("MIXCAST_CALL_LATENCY").c_str())},
                  stage);
}

Result<> serve_encoders(std::span<const std::string> words, Stage& stage) {
  stage.set_key(setting("MIXCAST_STREAM_KEY"));
  if (const std::string pem = setting("MIXCAST_TLS_PAIR"); !pem.empty())
    http::inherit_pair(certificate(), pem);
  unsetenv("MIXCAST_TLS_PAIR");  // FFmpeg has no use for it.
  std::vector<Listener> listeners;
  for (; !words.empty(); words = words.subspan(2)) {
    const std::string address = words[1].substr(0, words[1].find('?'));
    const std::string senders = words[1].substr(std::min(address.size() + 1, words[1].size()));
    auto listener =
        Address::parse(address).and_then([&](auto at) { return listen(words[0], at, senders, stage); });
    if (!listener) return tl::unexpected{listener.error()};
    listeners.push_back(*listener);
  }
  listeners.emplace_back([&stage] { follow_orders(STDIN_FILENO, stage); });
  tell("ready: waiting for an encoder");
  const std::vector<std::jthread> threads{listeners.begin(), listeners.end()};
  return {};
}

Result<> run(std::vector<std::string> words) {
  const auto plan = InputPlan::take_from(words);
  if (!plan) return fail("{}", plan.error());
  static Stage stage{*plan, setting("MIXCAST_ADMISSIONS")};
  announce_writer(STDOUT_FILENO);
  if (words.size() == 1 && words[0] == "test") return play_test_pattern(stage);
  if (words.size() == 1 && words[0] == "stdin") return play_stdin(stage);
  if (words.size() == 1 && (words[0] == "hls" || words[0] == "carry"))
    return follow_hls(setting("MIXCAST_PLAYLIST"), words[0] == "carry", stage);
  if (words.size() == 2 && words[0] == "file") return play_file(words[1], stage);
  if (words.empty() || words.size() % 2 != 0) return fail("{}", kUsage);
  return serve_encoders(words, stage);
}

}  // namespace
}  // namespace mixcast::ingest

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  const auto outcome = mixcast::ingest::run(std::vector<std::string>{argv + 1, argv + argc});
  if (!outcome) mixcast::ingest::tell(outcome.error());
  return outcome ? 0 : 1;
}
