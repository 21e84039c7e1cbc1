#include "tests/system/stage.h"

#include <csignal>
#include <thread>

#include "base/crypto/hex.h"
#include "lab/source/transport_stream.h"
#include "media/ts_packet.h"
#include "platform/net/udp_socket.h"

namespace mixcast::testing {
namespace {

constexpr Duration kPatience = 30s;

bool starts_with_tables(const Bytes& output) {
  return output.size() >= kTsPacketBytes && TsPacket{ByteView{output}.first(kTsPacketBytes)}.pid() == kPatPid;
}

}  // namespace

Stage::Stage(std::string ip) : ip_(std::move(ip)), frames_(lab::plan_frames({}, 2 * kPatience, 1)) {
  std::signal(SIGPIPE, SIG_IGN);
  stream = lab::render_stream(frames_, 1);
  Program keygen{{"keygen", "--out", scratch / "key"}};
  EXPECT_EQ(keygen.wait(), 0);
  channel = keygen.text().substr(0, keygen.text().find('\n'));
  tracker_address = free_address();
  origin_address = free_address();
  tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});
}

// Tests run side by side, so each takes loopback addresses that its process id makes its own.
std::string Stage::free_address() {
  if (!ip_.empty()) return UdpSocket::bind(Address::parse(ip_ + ":0").value())->local_address().to_string();
  return Address::v4(0x7f400000 + getpid(), 20'000 + ++hosts_).to_string();
}

lab::Command Stage::origin_command(const std::string& listen) const {
  return {"origin",
          "--key",
          scratch / "key",
          "--data",
          data,
          "--listen",
          listen,
          "--tracker",
          tracker_address,
          "--upload-kbps",
          std::to_string(origin_kbps),
          "--delay-ms",
          std::to_string(delay_ms),
          "--input",
          "-",
          "--events",
          lab::kEventsPath};
}

lab::Command Stage::view_command(const std::string& listen) const {
  return {"view",          "--channel", channel, "--listen", listen,          "--tracker",
          tracker_address, "--output",  "-",     "--events", lab::kEventsPath};
}

Program& Stage::start_origin(const lab::Command& wrapper) {
  Pipe pipe = Pipe::open();
  fcntl(pipe.writing.get(), F_SETPIPE_SZ, 1 << 20);
  // The thread that feeds a paused origin is also the one that must wake it.
  fcntl(pipe.writing.get(), F_SETFL, O_NONBLOCK);
  input_ = std::move(pipe.writing);
  unfed_ = {};
  fed.clear();
  if (!source_start_) source_start_ = host_now();
  return origins_.emplace_back(origin_command(origin_address), lab::Streams{.input = std::move(pipe.reading)},
                               wrapper);
}

Program& Stage::start_viewer(Fd output) {
  return viewers_.emplace_back(view_command(free_address()), lab::Streams{.output = std::move(output)});
}

bool Stage::run_until(const std::function<bool()>& done) {
  for (const Instant deadline = host_now() + kPatience; host_now() < deadline;
       std::this_thread::sleep_for(10ms)) {
    feed_due_frames();
    if (done()) return true;
  }
  return false;
}

void Stage::run_for(Duration span) {
  std::ignore = run_until([end = host_now() + span] { return host_now() >= end; });
}

bool Stage::plays(const Program& viewer, std::size_t more_segments) {
  const std::size_t goal = viewer.events("played").size() + more_segments;
  return run_until([&] { return viewer.events("played").size() >= goal; });
}

void Stage::feed_due_frames() {
  while (source_start_ && next_frame_ < frames_.size() &&
         *source_start_ + frames_[next_frame_].due <= host_now()) {
    const lab::Frame& frame = frames_[next_frame_];
    if (unfed_.empty()) unfed_ = ByteView{stream}.subspan(frame.offset, frame.size);
    const ssize_t count = ::write(input_.get(), unfed_.data(), unfed_.size());
    if (count < 0 && errno == EAGAIN) return;
    if (count > 0) std::ranges::copy(unfed_.first(count), std::back_inserter(fed));
    unfed_ = count > 0 ? unfed_.subspan(count) : ByteView{};  // With no origin, the frame is lost.
    if (unfed_.empty()) ++next_frame_;
  }
}

std::vector<Json> Stage::published() const {
  std::vector<Json> all;
  for (const Program& origin : origins_)
    std::ranges::copy(origin.events("published"), std::back_inserter(all));
  return all;
}

void Stage::expect_exact(const Program& viewer, const Bytes& output) const {
  const std::vector<Json> truth = published();
  const auto first_from = [&](SegmentId id) {
    return std::ranges::find_if(truth, [&](const Json& line) { return line["segment"] >= id; });
  };
  EXPECT_TRUE(starts_with_tables(output));
  ByteView rest = output;
  std::optional<SegmentId> next;  // The first number not yet accounted for.
  for (const Json& event : viewer.events()) {
    if (event["event"] == "skipped" && next) {
      ASSERT_EQ(first_from(*next), first_from(event["from"])) << event;
      next = event["to"].get<SegmentId>() + 1;
    } else if (event["event"] == "played") {
      const auto line = first_from(next.value_or(event["segment"]));
      ASSERT_TRUE(line != truth.end() && (*line)["segment"] == event["segment"]) << event;
      ASSERT_LE(event["bytes"], rest.size()) << event;
      ASSERT_EQ(sha256_hex(rest.first(event["bytes"])), (*line)["sha256"]) << event;
      rest = rest.subspan(event["bytes"]);
      next = event["segment"].get<SegmentId>() + 1;
    }
  }
  EXPECT_TRUE(rest.empty());
}

void Stage::expect_archived(const Program& origin, int list_status) const {
  std::vector<Json> lines = origin.events("published");
  Program list{{"archive", "list", "--data", data}};
  ASSERT_EQ(list.wait(), list_status) << list.errors();
  for (Json& line : lines) line.erase("event");
  EXPECT_FALSE(lines.empty());
  EXPECT_THAT(parse_lines(list.text()), ::testing::IsSupersetOf(lines));
}

}  // namespace mixcast::testing
