#include "origin/control/handouts.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <regex>

#include "platform/net/route.h"
#include "platform/os/pipe.h"

namespace mixcast {
namespace {

// Few routers let a host reach their own outer address, and an encoder is most often near.
bool is_behind_nat(const Identity& identity) {
  const auto is_ours = [&](const Address& own) { return own.ip == identity.address.ip; };
  return !identity.address.is_loopback() && std::ranges::none_of(own_addresses(), is_ours);
}

void add_source(std::vector<Handout>& handouts, const Source& source, const Identity& identity,
                const std::string& key, const Address& listen) {
  const bool is_whip = source.kind.starts_with("whip");
  const std::string scheme = is_whip ? "http" + source.kind.substr(4) : source.kind;
  const auto add = [&](const char* label, const std::string& tail, const std::string& secret) {
    const auto url = [&](const std::string& host) { return fmt::format("{}://{}{}", scheme, host, tail); };
    const std::string outer = fmt::format("{}:{}", identity.host, source.address.port);
    if (!source.address.is_wildcard())
      return handouts.push_back({label, url(source.address.to_string()), secret});
    if (!is_behind_nat(identity)) return handouts.push_back({label, url(outer), secret});
    handouts.push_back(
        {label, url(Address{guess_own_address(listen).ip, source.address.port}.to_string()), secret});
    // Only these are fit for the internet: RTMP shows its key, and UDP has none.
    if (source.kind == "srt") handouts.push_back({"SRT from afar", url(outer), secret});
    if (source.kind == "rtmps") handouts.push_back({"OBS from afar", url(outer), secret});
    if (source.kind == "whips") handouts.push_back({"WHIP from afar", url(outer), secret});
  };
  if (is_whip) {
    add("WHIP address", "/whip", "");
    handouts.push_back({"WHIP token", key, key});
  }
  if (source.kind.starts_with("rtmp")) {
    add("OBS server", "/live", "");
    handouts.push_back({"OBS stream key", key, key});
  }
  // Without `linger`, FFmpeg closes with its last packets unsent or unconfirmed. We ask for those
  // only after 15 s of silence. `tlpktdrop=0` allows us to slow an encoder that congests its line.
  if (source.kind == "srt")
    add("SRT address",
        fmt::format("?passphrase={}&streamid={}&tlpktdrop=0&linger=30", key, identity.stream_id), key);
  if (source.kind == "udp") add("UDP address", "?pkt_size=1316", "");
}

std::string table_of(const std::vector<Handout>& handouts) {
  std::string table;
  for (const Handout& handout : handouts) table += fmt::format("  {:16}{}\n", handout.label, handout.text);
  return table;
}

bool stdout_is_a_log() {
  struct stat output {};
  const char* journal = std::getenv("JOURNAL_STREAM");
  return logging_json() || (journal != nullptr && fstat(STDOUT_FILENO, &output) == 0 &&
                            journal == fmt::format("{}:{}", output.st_dev, output.st_ino));
}

std::string shell_word(const std::string& text) {
  if (std::regex_match(text, std::regex{"[-A-Za-z0-9_./]+"})) return text;
  return "'" + std::regex_replace(text, std::regex{"'"}, R"('\'')") + "'";
}

}  // namespace

std::string without_title(const std::string& page_link) {
  return std::regex_replace(page_link, std::regex{R"((#[^?]*)(?:\?title=[^&]*$|(\?)title=[^&]*&))"}, "$1$2");
}

std::string export_command(const Path& data) {
  std::error_code ignored;
  return "mixcast archive export --data " + shell_word(std::filesystem::current_path(ignored) / data);
}

std::string export_hint(const Path& data, std::int64_t event, std::uint32_t recording) {
  if (recording == 0) return fmt::format("event {} had no video, so it has no recording", event);
  return fmt::format("to export event {0}: {1} --event {2} --out event-{0}.mp4", event, export_command(data),
                     recording);
}

std::vector<Handout> handouts_for(const Identity& identity, const std::string& stream_key,
                                  const std::string& page_link, const BroadcastOptions& options) {
  std::vector<Handout> handouts{{"Link to share", page_link}, {"Link for relays", identity.link.to_string()}};
  if (is_behind_nat(identity)) {
    const EventLink near{{guess_own_address(options.origin.listen).to_string()}, identity.link.channel};
    handouts.push_back({"To watch here", "mixcast watch --no-upload " + near.to_string()});
  }
  for (const Source& source : options.sources)
    add_source(handouts, source, identity, stream_key, options.origin.listen);
  return handouts;
}

void hand_out(std::vector<Handout> handouts, const Path& folder, bool is_carried) {
  const Path copy = folder / "addresses.txt";
  const std::string table = table_of(handouts);
  const Path draft = folder / "addresses.txt.new";  // A script may be reading the file.
  const Fd file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
  if (!file || !write_all(file.get(), Bytes{table.begin(), table.end()}) ||
      ::rename(draft.c_str(), copy.c_str()) != 0)
    warn(fail_errno("cannot write {}", copy.string()).value());
  if (stdout_is_a_log()) {
    std::erase_if(handouts, [](const Handout& handout) { return !handout.secret.empty(); });
    handouts.push_back({"The secrets", copy.string()});
  }
  show(fmt::format("\n{}\n{}\n\n", table_of(handouts),
                   is_carried ? "Give the link to mixcast-loader in your own player"
                              : "Viewers open the link in a browser, or run: mixcast watch LINK"));
}

}  // namespace mixcast
