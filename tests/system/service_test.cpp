// The package's settings are for a service that is not root, and has a folder of its own.
#include <gmock/gmock.h>

#include <fstream>

#include "origin/archive/key_file.h"
#include "tests/system/program.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;
namespace fs = std::filesystem;

class Service : public ::testing::Test {
 protected:
  void SetUp() override {
    if (!lab::output_of({"unshare", "-Urm", "true"})) GTEST_SKIP() << "needs user namespaces";
    for (const Path& folder : {etc / "mixcast", lib / "private/mixcast"}) fs::create_directories(folder);
    for (const Path& folder : {etc, etc / "mixcast"}) fs::permissions(folder, fs::perms{0755});
    fs::create_directory_symlink("private/mixcast", lib / "mixcast");
    ASSERT_TRUE(create_key_file(etc / "mixcast/event.key"));
    std::ofstream{etc / "mixcast/mixcast.toml"} << "[broadcast]\npublic = '127.0.0.1'\n";
  }

  // With our folders in place of the machine's.
  std::optional<int> run(const lab::Command& words) {
    const std::string script =
        R"(mount --bind "$0" /etc && mount --bind "$1" /var/lib && shift && exec "$@")";
    const lab::Command wrapper{"env",     "MIXCAST_CONFIG=/etc/mixcast/mixcast.toml",
                               "HOME=/0", "unshare",
                               "-Urm",    "sh",
                               "-c",      script,
                               etc,       lib};
    return program.emplace(words, lab::Streams{}, wrapper).wait();
  }

  Scratch scratch;
  Path etc = scratch / "etc";
  Path lib = scratch / "lib";
  std::optional<Program> program;
};

TEST_F(Service, ItsSettingsLeadToItsFolder) {
  ASSERT_TRUE(create_key_file(lib / "mixcast/event.key"));
  EXPECT_EQ(run({"ticket"}), 0) << program->errors();
  EXPECT_EQ(run({"check", "broadcast", "--partner", "127.0.0.2:7700", "--etcd", "http://127.0.0.1:2379"}), 0)
      << program->errors();
}

TEST_F(Service, ACheckFailsForWhatOnlyRootCanUse) {
  std::ofstream{etc / "mixcast/mixcast.toml", std::ios::app} << "key = '/etc/mixcast/event.key'\n";
  EXPECT_EQ(run({"check", "broadcast"}), 1);
  EXPECT_THAT(program->errors(), HasSubstr("cannot read /etc/mixcast/event.key"));
  fs::permissions(etc / "mixcast/event.key", fs::perms{0644});
  EXPECT_EQ(run({"check", "broadcast"}), 0) << program->errors();

  std::ofstream{etc / "mixcast/mixcast.toml", std::ios::app} << "data = '/var/lib/show'\n";
  EXPECT_EQ(run({"check", "broadcast"}), 1);
  EXPECT_THAT(program->errors(), HasSubstr("cannot write /var/lib/show"));
  fs::create_directories(etc / "systemd/system/mixcast-broadcast.service.d");
  EXPECT_EQ(run({"check", "broadcast"}), 0) << "the organizer has changed the unit";
  EXPECT_THAT(program->errors(), HasSubstr("cannot write /var/lib/show"));
}

}  // namespace
}  // namespace mixcast::testing
