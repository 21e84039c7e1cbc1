// What a partner says about kept input, and whatever files and notes a data folder may hold. Nothing crashes,
// and nothing but the twins of marks is written beside the folder for kept input.
#include <fuzzer/FuzzedDataProvider.h>
#include <unistd.h>

#include <fstream>

#include "base/crypto/crypto.h"
#include "origin/archive/notes.h"
#include "origin/failover/host/spare_store.h"
#include "origin/failover/spare_copier.h"

using namespace mixcast;
namespace fs = std::filesystem;

namespace {

std::string some_text(FuzzedDataProvider& input) {
  return input.ConsumeBytesAsString(input.ConsumeIntegral<std::uint8_t>());
}

// A file with true records, which the fuzzer could not make, and then perhaps something else.
void write_file(FuzzedDataProvider& input, const Path& folder) {
  const int number = input.ConsumeIntegralInRange(1, 3);
  const Path path = folder / fmt::format("{:015}-{:016x}-3.chunk", number, 7);
  const std::array cuts{Segment{.id = input.ConsumeIntegral<std::uint8_t>(), .media = Bytes(188)}};
  const Bytes records = input.ConsumeBool() ? encode_commit(cuts, Salt{7}, 0) : Bytes{};
  std::ofstream{path} << std::string{records.begin(), records.end()} << some_text(input);
  const std::string held = some_text(input);
  if (!held.empty()) std::ofstream{Path{path}.replace_extension(".held")} << held << held;
}

void drain(standby::SpareCopier& copier, standby::SpareStore& store) {
  const auto carry_out = [&](const auto& output) {
    if constexpr (requires { store.carry_out(output); }) {
      for (standby::Input& each : store.carry_out(output)) copier.handle({}, std::move(each));
    }
  };
  while (const auto output = copier.poll({}, {})) std::visit(carry_out, *output);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Path root = fs::temp_directory_path() / fmt::format("mixcast-kept-fuzzer-{}", getpid());
  fs::create_directories(kept_in(root));
  FuzzedDataProvider input{data, size};
  Disk disk;
  standby::SpareStore store{root, disk};
  standby::SpareCopier copier{std::vector<Address>(1)};
  auto news = store.take_stock().value();
  for (standby::Input& each : news) copier.handle({}, std::move(each));
  const standby::LinkId dialed = std::get<standby::Dial>(*copier.poll({}, {})).link;
  while (input.remaining_bytes() > 0) {
    if (input.ConsumeBool()) write_file(input, kept_in(root));
    const std::string message = some_text(input);
    std::ignore = copier.takes({}, standby::LinkMessage{input.ConsumeBool() ? dialed : standby::LinkId{2},
                                                        {message.begin(), message.end()}});
    drain(copier, store);
    std::string note = some_text(input);
    std::erase(note, '/');
    std::ofstream{kept_in(root) / note, std::ios::app};
  }
  std::ignore = store.take_stock();
  std::ignore =
      read_kept(root, [](const Path&, std::span<const Segment> cuts, bool) { MIXCAST_CHECK(!cuts.empty()); });
  std::ignore = read_notes(kept_in(root)).value().owed();
  for (const Path& each : fs::directory_iterator{root})
    MIXCAST_CHECK(each == kept_in(root) || each.extension() == ".owed");
  fs::remove_all(root);
  return 0;
}
