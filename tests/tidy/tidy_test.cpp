// The conventions that are too tedious to check in review. They read the source, as text.

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <regex>
#include <set>

namespace {

namespace fs = std::filesystem;

// What each folder of src/ may include, besides itself.
const std::map<std::string, std::set<std::string>> kLayers = {
    {"base", {}},
    {"coding", {"base"}},
    {"crypto", {"base"}},
    {"media", {"base"}},
    {"schedule", {"base"}},
    {"wire", {"base"}},
    {"link", {"base", "crypto"}},
    {"ticket", {"base", "crypto"}},
    {"tracker", {"base", "crypto", "ticket"}},
    {"mesh", {"base", "coding", "crypto", "link", "media", "schedule", "ticket", "tracker", "wire"}},
    {"safety", {"base", "mesh"}},
    {"rtc", {"base", "crypto"}},
    {"browser", {"base", "crypto", "rtc"}},
    {"wasm", {"base", "browser", "mesh", "rtc", "safety", "watch"}},
    {"os", {"base"}},
    {"net", {"base", "os"}},
    {"router", {"base", "net", "os"}},
    {"archive", {"base", "crypto", "media", "os"}},
    {"recording", {"archive", "base", "media", "os"}},
    {"standby", {"archive", "base", "crypto", "http", "media", "net", "os"}},
    {"roles",
     {"archive", "base", "crypto", "media", "mesh", "net", "os", "router", "rtc", "standby", "tracker"}},
    {"http", {"base"}},
    {"ingest", {"base", "media", "net", "os"}},
    {"monitor", {"archive", "media", "base", "crypto", "http", "mesh", "net", "os", "roles", "tracker"}},
    {"relay", {"base", "crypto", "media", "mesh", "ticket", "http", "os", "roles", "safety"}},
    {"doctor", {"base", "mesh", "net", "os", "roles", "tracker"}},
    {"watch", {"base", "http", "media", "mesh", "monitor", "os", "roles"}},
    {"broadcast",
     {"archive", "base", "crypto", "http", "monitor", "net", "os", "relay", "router", "roles", "standby",
      "watch"}},
    {"cli",
     {"http", "relay", "archive", "base", "broadcast", "crypto", "doctor", "monitor", "net", "os", "router",
      "recording", "roles", "standby", "ticket", "watch"}},
};
const std::set<std::string> kProtocol = {"base", "ticket",  "coding", "crypto", "media",   "schedule", "wire",
                                         "link", "tracker", "mesh",   "rtc",    "browser", "safety"};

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
  if (line.layer == "standby") return !line.place.starts_with("standby/host/");
  return line.place.starts_with("roles/partnership") ||
         (kProtocol.contains(line.layer) && !line.place.starts_with("base/check.h"));
}

void expect_none_in_protocol(const char* pattern) {
  const std::regex banned{pattern};
  for (const Line& line : lines_of_src()) {
    if (!is_protocol(line)) continue;
    EXPECT_FALSE(std::regex_search(line.code, banned)) << line.place << ": " << line.code;
  }
}

TEST(Tidy, IncludesPointOnlyDown) {
  const std::regex include{R"(#include "(\w+)/)"};
  int includes = 0;
  for (const Line& line : lines_of_src()) {
    ASSERT_TRUE(kLayers.contains(line.layer)) << "src/" << line.layer << " has no place among the layers";
    std::smatch match;
    if (!std::regex_search(line.code, match, include) || match[1] == line.layer) continue;
    EXPECT_TRUE(kLayers.at(line.layer).contains(match[1])) << line.place << ": " << line.code;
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

TEST(Tidy, NoFileHasSwollen) {
  for (const char* folder : {"src", "lab", "tests", "bench"}) {
    for (const fs::path& path : sources(folder)) {
      std::ifstream file{path};
      EXPECT_LE(std::count(std::istreambuf_iterator{file}, {}, '\n'), 500) << path;
    }
  }
}

// packaging/test-units tries this under a real systemd.
TEST(Tidy, ThePackagesSettingsAreOnlyForRootAndTheServices) {
  const auto has = [](const std::string& name, const char* pattern) {
    std::ifstream file{fs::path{MIXCAST_SOURCE_DIR} / "packaging" / name};
    return std::regex_search(std::string{std::istreambuf_iterator{file}, {}}, std::regex{pattern});
  };
  EXPECT_TRUE(has("build-deb", "-Dm600 .*/etc/mixcast/mixcast.toml"));
  for (const std::string role : {"broadcast", "relay", "tracker"})
    EXPECT_TRUE(has("mixcast-" + role + ".service", "LoadCredential=mixcast.toml:")) << role;
}

}  // namespace
