// The commands that work on a server's archive and key find the ones that it uses.
#include <gmock/gmock.h>

#include <fstream>

#include "origin/archive/archive.h"
#include "origin/archive/evidence.h"
#include "origin/archive/key_file.h"
#include "tests/support/footage.h"
#include "tests/system/program.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

class ServersFiles : public ::testing::Test {
 protected:
  // The default folder, the other one, and a configuration that names the other.
  ServersFiles() {
    const Footage show = film({});
    for (const Path& folder : {usual, other}) {
      for (const Term term : {1, 2})
        EXPECT_TRUE(Archive::open(folder, disk)->commit(numbered(show.cuts(0, show.starts[10]), term)));
    }
    std::ofstream{config} << "[broadcast]\ndata = " << other << "\n";
  }

  std::optional<int> run(const std::string& variable, const Path& value, const lab::Command& words) {
    const lab::Command shell{"env", "XDG_STATE_HOME=" + (scratch / "").string(),
                             variable + "=" + value.string()};
    return program.emplace(words, lab::Streams{}, shell).wait();
  }
  void expect_only_the_other_pruned() {
    EXPECT_EQ(list_chunks(usual)->size(), 2);
    EXPECT_EQ(list_chunks(other)->size(), 1);
    EXPECT_THAT(program->errors(), HasSubstr(other.string()));
  }

  Scratch scratch;
  Path usual = scratch / "mixcast";
  Path other = scratch / "final";
  Path config = scratch / "settings.toml";
  lab::Command prune{"archive", "prune", "--keep-mb", "0"};
  Disk disk;
  std::optional<Program> program;
};

TEST_F(ServersFiles, TheEnvironmentNamesTheArchive) {
  EXPECT_EQ(run("MIXCAST_DATA", other, prune), 0);
  expect_only_the_other_pruned();
}

TEST_F(ServersFiles, TheConfigurationNamesTheArchive) {
  EXPECT_EQ(run("MIXCAST_CONFIG", config, prune), 0);
  expect_only_the_other_pruned();
}

TEST_F(ServersFiles, FiveThousandWithAPointIsNotTakenForFive) {
  EXPECT_EQ(run("MIXCAST_DATA", other, {"archive", "prune", "--keep-mb", "5.000"}), 2);
  EXPECT_THAT(program->errors(), HasSubstr("--keep-mb"));
  std::ofstream{config, std::ios::app} << "keep_mb = 5.000\n";
  EXPECT_GT(run("MIXCAST_CONFIG", config, {"check", "broadcast"}), 0);
  EXPECT_THAT(program->errors(), HasSubstr("whole number"));
}

TEST_F(ServersFiles, AWholeNumberMayEndInPointZero) {
  EXPECT_EQ(run("MIXCAST_DATA", other, {"archive", "prune", "--keep-mb", "500.0"}), 0);
  EXPECT_EQ(list_chunks(other)->size(), 2);
  std::ofstream{config, std::ios::app} << "keep_mb = 1_500.0 # MB\nzebra = 1\n";
  EXPECT_GT(run("MIXCAST_CONFIG", config, {"check", "broadcast"}), 0);
  EXPECT_THAT(program->errors(), HasSubstr("no setting 'zebra'"));
  std::ofstream{config} << "\uFEFFbroadcast = {title = 'Zürich', keep_mb = 500.0, zebra = 1}\n";
  EXPECT_GT(run("MIXCAST_CONFIG", config, {"check", "broadcast"}), 0);
  EXPECT_THAT(program->errors(), HasSubstr("no setting 'zebra'"));
}

TEST_F(ServersFiles, TwoRolesThatDifferNeedTheFlag) {
  std::ofstream{config, std::ios::app} << "[origin]\ndata = " << usual << "\n";
  EXPECT_EQ(run("MIXCAST_CONFIG", config, prune), 1);
  EXPECT_EQ(list_chunks(usual)->size() + list_chunks(other)->size(), 4);
  prune.insert(prune.end(), {"--data", usual});
  EXPECT_EQ(run("MIXCAST_CONFIG", config, prune), 0);
  EXPECT_EQ(list_chunks(usual)->size(), 1);
}

TEST_F(ServersFiles, PruningBesideTheServerKeepsAllThatItSays) {
  const Path data = scratch / "running";
  ASSERT_TRUE(Archive::open(data, disk)->commit(std::array{noise_segment(1, 400'000)}));
  ASSERT_TRUE(Archive::open(data, disk)->commit(std::array{noise_segment(2, 400'000)}));
  Archive running = Archive::open(data, disk).value();
  ASSERT_TRUE(running.commit(std::array{noise_segment(3, 700'000)}));
  EXPECT_EQ(run("MIXCAST_DATA", data, {"archive", "prune", "--keep-mb", "1"}), 0);
  EXPECT_EQ(list_chunks(data)->size(), 2);
}

TEST_F(ServersFiles, AFolderThatNoOriginHasUsedIsNoArchive) {
  const Path unused = scratch / "unused";
  std::filesystem::create_directory(unused);
  for (const lab::Command& words :
       {prune, {"archive", "export"}, {"archive", "list"}, {"archive", "events"}}) {
    EXPECT_EQ(run("MIXCAST_DATA", unused, words), 1) << words[1];
    EXPECT_THAT(program->errors(), HasSubstr("no archive"));
  }
  ASSERT_TRUE(mark_alone(unused));
  EXPECT_EQ(run("MIXCAST_DATA", unused, {"archive", "export"}), 0);
  EXPECT_THAT(program->errors(), HasSubstr("nothing"));
}

TEST_F(ServersFiles, TheKeyIsFoundLikewise) {
  ASSERT_TRUE(create_key_file(other / "event.key"));
  EXPECT_EQ(run("MIXCAST_DATA", other, {"ticket"}), 0);
  EXPECT_EQ(run("MIXCAST_KEY", other / "event.key", {"ticket"}), 0);
  EXPECT_EQ(run("MIXCAST_KEY", other / "lost.key", {"handover"}), 1);
  EXPECT_THAT(program->errors(), HasSubstr("lost.key"));
}

}  // namespace
}  // namespace mixcast::testing
