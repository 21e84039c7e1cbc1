#include "cli/rung_flags.h"

#include "cli/command.h"

namespace mixcast {
namespace {

const std::string& checked(const std::string& name) {
  if (!is_rung_name(name)) throw CLI::ValidationError{"--rung", std::string{kRungNameRule}};
  return name;
}

}  // namespace

void add_rung_names(CLI::App& command, std::vector<std::string>& names) {
  const auto store = [&](const std::vector<std::string>& given) {
    if (given.size() < 2 || given.size() > kMaxRungs)
      throw CLI::ValidationError{"--rung", "a ladder has 2 to 7 rungs; name each"};
    for (const std::string& name : given) {
      if (std::ranges::count(given, checked(name)) > 1)
        throw CLI::ValidationError{"--rung", name + " is given twice"};
      if (name == kAudioRungName)
        throw CLI::ValidationError{"--rung", name + " is the name of the rung without video; choose another"};
    }
    names = given;
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--rung", store,
          "Name a quality; repeat it for each of the input's programs, highest first. By default r0, r1, ...")
      ->type_name("NAME");
}

void add_rung_wish(CLI::App& command, RungWish& wish) {
  command
      .add_option_function<std::string>(
          "--rung", [&](const std::string& name) { wish.name = name == "auto" ? "" : checked(name); },
          "Keep to this quality, in an event that has several. By default it follows the line")
      ->type_name("NAME");
  command.add_option("--max-height", wish.max_height, "Take no quality with more lines than this")
      ->type_name("N")
      ->transform(decimal(1, UINT16_MAX));
}

}  // namespace mixcast
