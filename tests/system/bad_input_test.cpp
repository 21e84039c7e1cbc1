#include "tests/system/stage.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

class BadInput : public Stage {
 protected:
  static void expect_refusal(Program& program, const std::string& clue) {
    EXPECT_THAT(program.wait(), ::testing::AnyOf(1, 2)) << clue;
    EXPECT_THAT(program.errors(), HasSubstr(clue));
    EXPECT_EQ(std::ranges::count(program.errors(), '\n'), 1) << program.errors();
    EXPECT_EQ(program.text(), "");
  }
  static void expect_refusal(const lab::Command& command, const std::string& clue) {
    Program program{command};
    expect_refusal(program, clue);
  }
  static lab::Command with(lab::Command command, const std::string& flag, const std::string& value) {
    if (const auto found = std::ranges::find(command, flag); found != command.end())
      command.erase(found, found + 2);
    command.insert(command.end(), {flag, value});
    return command;
  }
  Program origin_reading(ByteView bytes) {
    put(scratch / "input", bytes);
    return Program{origin_command(origin_address),
                   {.input = Fd{::open((scratch / "input").c_str(), O_RDONLY)}}};
  }
};

TEST_F(BadInput, AWrongFlagKeyOrAddressGivesOneLine) {
  const lab::Command origin = origin_command(origin_address);
  const lab::Command view = view_command(free_address());
  put(scratch / "channel", Bytes{channel.begin(), channel.end()});

  expect_refusal(lab::Command{}, "command");
  expect_refusal({"frobnicate"}, "frobnicate");
  expect_refusal({"view", "--chanel", channel}, "--chanel");
  expect_refusal({"archive", "list", "--data", scratch / "nowhere"}, "nowhere");
  expect_refusal({"keygen", "--out", scratch / "key"}, "exists");
  expect_refusal(with(origin, "--key", scratch / "nothing"), "nothing");
  expect_refusal(with(origin, "--key", scratch / "channel"), "not a key");
  expect_refusal(with(origin, "--delay-ms", "5501"), "--delay-ms");
  expect_refusal(with(origin, "--upload-kbps", "0"), "--upload-kbps");
  expect_refusal(with(origin, "--data", scratch / "key"), "Not a directory");
  expect_refusal(with(view, "--channel", "beef"), "--channel");
  expect_refusal(with(view, "--listen", "localhost"), "--listen");
  expect_refusal(with(view, "--listen", "192.0.2.1:7000"), "cannot listen");
  expect_refusal(with(view, "--tracker", "[::1]:7000"), "cannot be reached");
  expect_refusal(with(view, "--events", scratch / "no" / "such"), "--events");
}

TEST_F(BadInput, CheckRefusesWhatCouldNotStart) {
  const lab::Command check{"check", "broadcast", "--data", data, "--public", "127.0.0.1"};
  put(scratch / "junk", Bytes{'x'});
  expect_refusal(with(check, "--key", scratch / "junk"), "junk");
  expect_refusal(with(check, "--poster", "none.jpg"), "--poster");
  put(scratch / "sound.wav", Bytes{'R', 'I', 'F', 'F', 4, 0, 0, 0, 'W', 'A', 'V', 'E'});
  expect_refusal(with(check, "--poster", scratch / "sound.wav"), "--poster");
  for (const char* time :
       {"2030-13-01T19:00Z", "2030-02-30T19:00Z", "2030-06-01T25:00Z", "2030-06-01T19:61Z"})
    expect_refusal(with(check, "--starts-at", time), "--starts-at");
  expect_refusal(with(with(check, "--web-cert", "none.pem"), "--web-key", "none.key"), "none.pem");
  expect_refusal(with(with(with(check, "--key", "none.key"), "--partner", "127.0.0.1:1"), "--etcd",
                      "http://127.0.0.1:1"),
                 "one key");
  lab::Command origin = with(origin_command(origin_address), "--data", "/proc/none");
  origin.insert(origin.begin(), "check");
  expect_refusal(origin, "--data");

  lab::Command crowded = check;
  for (int port = 1; port <= 15; ++port)
    crowded.insert(crowded.end(), {"--tracker", fmt::format("127.0.0.1:{}", port)});
  EXPECT_EQ(Program{crowded}.wait(), 0);
  crowded.insert(crowded.end(), {"--tracker", "127.0.0.1:16"});
  expect_refusal(crowded, "at most 16");
  expect_refusal({"check", "broadcast", "--data", data, "--title"}, "--title");
}

TEST_F(BadInput, CheckPassesWhatCouldStart) {
  const lab::Command check{"check", "broadcast", "--data", data, "--public", "127.0.0.1"};
  const std::string settings = "[broadcast]\nsafety_net = 'http://cdn.example.org/'\n";
  put(scratch / "net.toml", Bytes{settings.begin(), settings.end()});
  EXPECT_EQ(Program{with(with(check, "--config", scratch / "net.toml"), "--safety-net-kbps", "1000")}.wait(),
            0);
  EXPECT_EQ(Program{with(check, "--relay", "[::1]")}.wait(), 0);
}

TEST_F(BadInput, AKeyFromAPipeIsLeftForTheStart) {
  ASSERT_EQ((Program{{"keygen", "--out", scratch / "other.key"}}.wait()), 0);
  Pipe vault = Pipe::open();
  ASSERT_TRUE(write_all(vault.writing.get(), contents(scratch / "other.key")));
  vault.writing = {};
  Program broadcast{{"broadcast", "--data", data, "--key", "/dev/stdin", "--input", "udp://" + free_address(),
                     "--listen", free_address(), "--web", "127.0.0.1:0", "--control", "127.0.0.1:0"},
                    {.input = std::move(vault.reading)}};
  ASSERT_TRUE(run_until([&] { return broadcast.status() || !broadcast.text().empty(); }));
  EXPECT_THAT(broadcast.text(), HasSubstr("Link to share")) << broadcast.errors();
}

TEST_F(BadInput, TicketsForAFullDiskGiveAnErrorAndNoCrash) {
  ASSERT_EQ((Program{{"keygen", "--out", scratch / "other.key"}}.wait()), 0);
  Program office{{"ticket", "--key", scratch / "other.key", "--count", "1000"},
                 {.output = Fd{::open("/dev/full", O_WRONLY)}}};
  EXPECT_EQ(office.wait(), 1);
}

TEST_F(BadInput, HelpShowsTheDefaultDelay) {
  for (const auto& command : {lab::Command{"--help"}, lab::Command{"origin", "--help"}}) {
    Program help{command};
    EXPECT_EQ(help.wait(), 0);
    EXPECT_THAT(help.text(), HasSubstr("chooses its own delay"));
  }
}

TEST_F(BadInput, InputThatIsNotMpegTs) {
  Program origin = origin_reading(noise(100'000, 1));
  expect_refusal(origin, "not MPEG-TS");
}

TEST_F(BadInput, InputThatComesFasterThanLiveIsStillArchivedWhole) {
  const Bytes input{stream.begin(), stream.begin() + 188 * 20'000};
  Program origin = origin_reading(input);
  EXPECT_EQ(origin.wait(), 0);

  Program exported{{"archive", "export", "--data", data}};
  EXPECT_EQ(exported.wait(), 0);
  EXPECT_TRUE(exported.output() == input);
}

TEST_F(BadInput, ASecondOriginOnTheSameFolder) {
  Program& first = start_origin();
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  expect_refusal(origin_command(free_address()), "another origin");
  ASSERT_TRUE(run_until([&] { return published().size() > 30; }));
  expect_archived(first);
}

TEST_F(BadInput, AFullDiskLosesNothingThatWasPublished) {
  Program& origin = start_origin({"prlimit", "--fsize=600000"});
  ASSERT_TRUE(run_until([&] { return origin.status().has_value(); }));
  expect_refusal(origin, "cannot store segment");
  expect_archived(origin);
}

}  // namespace
}  // namespace mixcast::testing
