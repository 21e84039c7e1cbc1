#include "cli/settings.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <fstream>

#include "cli/command.h"

namespace mixcast {
namespace {

using Values = std::vector<std::string>;

bool is_setting(const CLI::Option* option) { return option->get_configurable(); }
bool is_list(const CLI::Option& option) { return option.get_items_expected_max() > 1; }

std::string key_of(const CLI::Option& option) {
  std::string key = CLI::detail::to_lower(option.get_single_name());
  std::ranges::replace(key, '-', '_');
  return key;
}

std::string variable_of(const CLI::Option& option) {
  std::string name = "MIXCAST_" + key_of(option);
  for (char& letter : name) letter = static_cast<char>(std::toupper(letter));
  return name;
}

// Checks and stores the values as the flag would, then leaves the option free for the command line.
Result<> assign(CLI::Option& option, const Values& values, std::string_view source) {
  try {
    option.add_result(values)->run_callback();
  } catch (const CLI::Error& error) {
    return fail("{}: {}", source, error.what());
  }
  option.required(false)->clear();
  return {};
}

// A number's value does not tell 5.0 from 5.000.
std::string as_written(const toml::source_region& place) {
  std::ifstream file{*place.path};
  std::string line;
  for (toml::source_index number = 0; number < place.begin.line; ++number) std::getline(file, line);
  // Columns count characters, but not a byte order mark.
  if (line.starts_with("\uFEFF")) line.erase(0, 1);
  std::erase_if(line, [](unsigned char byte) { return byte >> 6 == 2; });
  return line.erase(0, place.begin.column - 1).substr(0, place.end.column - place.begin.column);
}

Values values_of(const toml::node& node) {
  Values values;
  if (const toml::array* list = node.as_array()) {
    for (const toml::node& item : *list) std::ranges::copy(values_of(item), std::back_inserter(values));
  } else if (const auto text = node.value_exact<std::string>()) {
    values.push_back(*text);
  } else if (node.is_floating_point()) {
    values.push_back(as_written(node.source()));
    std::erase_if(values.back(), [](char letter) { return letter == '_' || letter == '+'; });
  } else {
    values.push_back((std::ostringstream{} << toml::node_view{node}).str());
  }
  return values;
}

Result<> assign_table(CLI::App& role, const toml::table& table, const std::string& file) {
  const auto options = role.get_options([](CLI::Option* option) { return is_setting(option); });
  for (const auto& [key, node] : table) {
    const std::string place = fmt::format("{}:{}", file, key.source().begin.line);
    const auto option = std::ranges::find(options, key.str(), [](auto* each) { return key_of(*each); });
    if (option == options.end())
      return fail("{}: [{}] has no setting '{}'", place, role.get_name(), key.str());
    if (auto assigned = assign(**option, values_of(node), place); !assigned) return assigned;
  }
  return {};
}

Result<toml::table> parse(const std::string& file) {
  try {
    return toml::parse_file(file);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}", file, error.source().begin.line, error.description());
  }
}

Result<> assign_file(CLI::App& role, const std::string& file) {
  const auto tables = parse(file);
  if (!tables) return tl::unexpected{tables.error()};
  const auto roles = std::as_const(*role.get_parent()).get_subcommands(is_role);
  for (const auto& [name, node] : *tables) {
    if (node.is_table() && std::ranges::count(roles, name.str(), &CLI::App::get_name) > 0) continue;
    return fail("{}:{}: '{}' is not a role's table, such as [{}]", file, name.source().begin.line, name.str(),
                role.get_name());
  }
  const toml::table* table = (*tables)[role.get_name()].as_table();
  return table != nullptr ? assign_table(role, *table, file) : Result<>{};
}

Result<> assign_environment(CLI::App& role) {
  for (CLI::Option* option : role.get_options([](CLI::Option* each) { return is_setting(each); })) {
    const std::string variable = variable_of(*option);
    const char* text = std::getenv(variable.c_str());
    if (text == nullptr) continue;
    const Values values = is_list(*option) ? CLI::detail::split(text, ',') : Values{text};
    if (auto assigned = assign(*option, values, variable); !assigned) return assigned;
  }
  return {};
}

std::string example_of(const CLI::Option& option) {
  if (option.get_expected_max() == 0) return "false";
  std::string value = option.get_default_str();
  if (value.empty()) value = option.get_type_name();
  if (value.find_first_not_of("0123456789") == std::string::npos) return value;
  if (!is_list(option)) return fmt::format(R"("{}")", value);
  return fmt::format(R"(["{}"])", fmt::join(CLI::detail::split(value, ','), R"(", ")"));
}

// Empty if neither role has that setting.
Result<Path> servers_setting(const char* key, const char* variable) {
  if (const char* text = std::getenv(variable)) return text;
  const char* file = std::getenv("MIXCAST_CONFIG");
  if (file == nullptr) return Path{};
  return parse(file).and_then([&](const toml::table& tables) -> Result<Path> {
    const auto ours = tables["broadcast"][key].value<std::string>();
    const auto origins = tables["origin"][key].value<std::string>();
    if (ours && origins && ours != origins)
      return fail("{}: [broadcast] and [origin] differ in '{}', so give --{}", file, key, key);
    return ours.value_or(origins.value_or(""));
  });
}

}  // namespace

bool is_role(const CLI::App* command) { return command->get_option_no_throw("--config") != nullptr; }

std::map<std::string, Path> paths_in(const std::string& file, const std::string& role) {
  std::map<std::string, Path> paths;
  const toml::table tables = parse(file).value_or(toml::table{});
  for (const char* key :
       {"data", "key", "poster", "web_cert", "web_key", "ticket_key", "etcd_ca", "etcd_cert", "etcd_key"}) {
    if (const auto path = tables[role][key].value<std::string>()) paths[key] = *path;
  }
  return paths;
}

Result<Path> servers_data() {
  return servers_setting("data", "MIXCAST_DATA").map([](const Path& data) {
    return data.empty() ? default_data() : data;
  });
}

Result<Path> servers_key(const Path& given) {
  const auto key = given.empty() ? servers_setting("key", "MIXCAST_KEY") : given;
  if (!key || !key->empty()) return key;
  return servers_data().map([](const Path& data) { return data / "event.key"; });
}

Result<> preset(CLI::App& role, const std::optional<std::string>& file) {
  if (!is_role(&role)) return {};
  return (file ? assign_file(role, *file) : Result<>{}).and_then([&] { return assign_environment(role); });
}

std::string describe_settings(const CLI::App& program) {
  std::string text =
      "# Settings for mixcast, a table for each role. Try them with: mixcast check ROLE --config FILE\n"
      "# A flag beats the environment (upload_kbps is MIXCAST_UPLOAD_KBPS there), which beats this file.\n"
      "# Each line shows the default, or in capitals what to write.\n";
  for (const CLI::App* role : program.get_subcommands(is_role)) {
    text += fmt::format("\n\n# {}\n[{}]\n", role->get_description(), role->get_name());
    for (const CLI::Option* option : role->get_options(is_setting)) {
      text += fmt::format("\n## {}{}\n# {} = {}\n", option->get_description(),
                          option->get_required() ? " (required)" : "", key_of(*option), example_of(*option));
    }
  }
  return text;
}

}  // namespace mixcast
