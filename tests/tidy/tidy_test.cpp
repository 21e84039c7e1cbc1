// The conventions that are too tedious to check in review. They read the source, as text.

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <regex>
#include <set>

namespace {

namespace fs = std::filesystem;

using Folders = std::set<std::string>;

// What each group of src/ may include, besides itself.
const std::map<std::string, Folders> kGroups = {
    {"base", {}},
    {"media", {"base"}},
    {"protocol", {"base", "media"}},
    {"platform", {"base"}},
    {"host", {"base", "media", "protocol", "platform"}},
    {"viewer", {"base", "media", "protocol", "platform", "host"}},
    {"edge", {"base", "media", "protocol", "platform", "host", "viewer"}},
    {"origin", {"base", "media", "protocol", "platform", "host", "viewer", "edge"}},
    {"cli", {"base", "media", "protocol", "platform", "host", "viewer", "edge", "origin"}},
};

// These parts of a group may include only what is listed, besides themselves and base.
const std::map<std::string, Folders> kParts = {
    {"protocol/coding", {}},
    {"protocol/schedule", {}},
    {"protocol/wire", {}},
    {"protocol/link", {}},
    {"protocol/ticket", {}},
    {"protocol/transport", {}},
    {"protocol/webrtc", {"protocol/transport"}},
    {"protocol/tracking", {"protocol/ticket"}},
    {"protocol/mesh",
     {"media", "protocol/coding", "protocol/link", "protocol/schedule", "protocol/ticket",
      "protocol/tracking", "protocol/transport", "protocol/wire"}},
    {"protocol/delivery", {"media"}},
    {"protocol/cdn", {"protocol/mesh"}},
    {"platform/os", {}},
    {"platform/http", {}},
    {"platform/net", {"platform/os"}},
    {"platform/portmap", {"platform/net", "platform/os"}},
    {"viewer/wasm", {"protocol", "viewer/player"}},
    {"edge/tracker", {"protocol/ticket", "protocol/tracking"}},
    {"host/metrics", {"platform"}},
    {"viewer/doctor",
     {"host", "platform/net", "platform/os", "protocol/mesh", "protocol/tracking", "viewer"}},
    {"viewer/player", {"media", "platform/http", "platform/os", "protocol/mesh"}},
    {"edge/shard", {"edge/tracker", "protocol/mesh", "protocol/tracking"}},
    {"origin/ingest", {"media", "platform/http", "platform/net", "platform/os", "protocol/webrtc"}},
    {"origin/join", {"media"}},
    {"origin/archive", {"media", "origin/join", "platform/os"}},
    {"origin/export", {"media", "origin/archive", "origin/join", "platform/os"}},
    {"origin/failover", {"media", "origin/archive", "origin/join", "platform", "protocol/mesh"}},
    {"origin/publish", {"media", "origin/failover", "protocol/mesh"}},
};

const Folders kWithoutIo = {"base",        "media",         "protocol", "edge/tracker", "origin/failover",
                            "origin/join", "origin/publish"};

bool lies_in(const std::string& path, const Folders& folders) {
  return std::ranges::any_of(folders,
                             [&](const std::string& folder) { return path.starts_with(folder + "/"); });
}

struct Line {
  std::string layer;
  std::string place;
  std::string code;  // Without its comment.
};

std::vector<fs::path> sources(const char* folder) {
  std::vector<fs::path> paths;
  for (const auto& entry : fs::recursive_directory_iterator{fs::path{MIXCAST_SOURCE_DIR} / folder}) {
    if (entry.path().extension() == ".cpp" || entry.path().extension() == ".h") paths.push_back(entry.path());
  }
  return paths;
}

std::string text_of(const fs::path& name) {
  std::ifstream file{MIXCAST_SOURCE_DIR / name};
  return {std::istreambuf_iterator{file}, {}};
}

std::vector<Line> lines_of_src() {
  std::vector<Line> lines;
  for (const fs::path& path : sources("src")) {
    const fs::path name = path.lexically_relative(fs::path{MIXCAST_SOURCE_DIR} / "src");
    std::ifstream file{path};
    int number = 0;
    for (std::string text; std::getline(file, text);) {
      lines.push_back(
          {*name.begin(), name.string() + ":" + std::to_string(++number), text.substr(0, text.find("//"))});
    }
  }
  return lines;
}

bool is_protocol(const Line& line) {
  return lies_in(line.place, kWithoutIo) && !line.place.starts_with("origin/failover/host/") &&
         !line.place.starts_with("base/check.h");
}

bool may_include(const Line& line, const std::string& header) {
  for (const auto& [part, allowed] : kParts) {
    if (lies_in(line.place, {part}) && !lies_in(header, {part, "base"}) && !lies_in(header, allowed))
      return false;
  }
  return lies_in(header, {line.layer}) || lies_in(header, kGroups.at(line.layer));
}

void expect_none_in_protocol(const char* pattern) {
  const std::regex banned{pattern};
  for (const Line& line : lines_of_src()) {
    if (!is_protocol(line)) continue;
    EXPECT_FALSE(std::regex_search(line.code, banned)) << line.place << ": " << line.code;
  }
}

TEST(Tidy, IncludesPointOnlyDown) {
  const std::regex include{R"(#include "([^"]+))"};
  int includes = 0;
  for (const Line& line : lines_of_src()) {
    ASSERT_TRUE(kGroups.contains(line.layer)) << "src/" << line.layer << " has no place among the layers";
    std::smatch match;
    if (!std::regex_search(line.code, match, include)) continue;
    EXPECT_TRUE(may_include(line, match[1])) << line.place << ": " << line.code;
    ++includes;
  }
  EXPECT_GT(includes, 50);
}

TEST(Tidy, TheProtocolOwnsNoSocketThreadOrFile) {
  expect_none_in_protocol(
      R"(<(sys/|netinet/|boost/asio|unistd|fcntl|poll|pthread|thread|mutex|future|filesystem|fstream|iostream|cstdio|stdio))"
      R"(|\b(fopen|f?printf|fmt::print|getenv|sendto|recvfrom)\()");
}

TEST(Tidy, TheProtocolReadsNoClock) {
  expect_none_in_protocol(
      R"(<ctime>|<time\.h>|(system|steady|resolution)_clock|clock_gettime|gettimeofday|rdtsc|host_now)");
}

TEST(Tidy, TheProtocolsOnlyRandomnessIsItsSeed) {
  expect_none_in_protocol(R"(<random>|\b(s?rand|getrandom|getentropy|randombytes_(buf|random|uniform))\()");
}

// Spool::lose() and Ingest::lose() also write the mark that fails the End.
TEST(Tidy, OnlyOneFunctionOfEachProcessSaysThatInputIsLost) {
  std::vector<std::string> sayers;
  for (const Line& line : lines_of_src()) {
    if (line.place.starts_with("origin/ingest") && line.code.find("\"lost") != std::string::npos)
      sayers.push_back(line.place.substr(0, line.place.find(':')));
  }
  std::ranges::sort(sayers);
  EXPECT_EQ(sayers, (std::vector<std::string>{"origin/ingest.cpp", "origin/ingest/spool.cpp"}));
}

TEST(Tidy, NoFileHasSwollen) {
  for (const char* folder : {"src", "lab", "tests", "bench"}) {
    for (const fs::path& path : sources(folder)) {
      std::ifstream file{path};
      EXPECT_LE(std::count(std::istreambuf_iterator{file}, {}, '\n'), 500) << path;
    }
  }
}

TEST(Tidy, TheManualExplainsEveryAlert) {
  const std::string rules = text_of("packaging/alerts.yml");
  const std::string manual = text_of("docs/alerts.md");
  const std::regex alert{R"(alert: (\w+))"};
  int alerts = 0;
  for (std::sregex_iterator each{rules.begin(), rules.end(), alert}, end; each != end; ++each, ++alerts)
    EXPECT_NE(manual.find("| `" + each->str(1) + "` |"), std::string::npos) << each->str(1);
  EXPECT_GT(alerts, 10);
}

// packaging/test-units tries this under a real systemd.
TEST(Tidy, ThePackagesSettingsAreOnlyForRootAndTheServices) {
  const auto has = [](const std::string& name, const char* pattern) {
    return std::regex_search(text_of("packaging/" + name), std::regex{pattern});
  };
  EXPECT_TRUE(has("build-deb", "-Dm600 .*/etc/mixcast/mixcast.toml"));
  for (const std::string role : {"broadcast", "relay", "tracker"})
    EXPECT_TRUE(has("mixcast-" + role + ".service", "LoadCredential=mixcast.toml:")) << role;
}

}  // namespace
