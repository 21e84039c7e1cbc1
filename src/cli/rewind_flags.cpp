#include "cli/rewind_flags.h"

#include "platform/http/client.h"

namespace mixcast {

void add_rewind_flags(CLI::App& command, past::ArchiveOptions& options) {
  // Lets fans seek, pause and watch a replay. Off, since the event's beginning may be a rehearsal, and each
  // fan who rewinds costs a server a whole stream. Turn it on if servers or a CDN have that room
  // (journal/rewind.md).
  command
      .add_option_function<int>(
          "--rewind-s", [&](int seconds) { options.window = seconds * 1s; },
          "Let fans go back so far, and watch a replay after the end")
      ->type_name("SECONDS")
      ->transform(decimal(0, 1e8));
  const auto set_cdn = [&](const std::string& url) {
    if (!url.starts_with("http://") && !url.starts_with("https://"))
      throw CLI::ValidationError{"--rewind-url", "give an http or https URL"};
    options.cdn = url;
  };
  command
      .add_option_function<std::string>(
          "--rewind-url", set_cdn, "A CDN in front of an edge or this server, from which pages take the past")
      ->type_name("URL");
}

void add_rewind_flags(CLI::App& command, past::UpstreamOptions& options) {
  const auto set_origins = [&](const std::vector<std::string>& urls) {
    for (std::string& url : options.origins = urls) {
      if (url.ends_with('/')) url.pop_back();
      if (const auto client = http::Client::open(url, {}); !client)
        throw CLI::ValidationError{"--rewind-origin", client.error()};
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--rewind-origin", set_origins,
          "An origin's web server, if that is not at a tracker's address; repeat it for each")
      ->type_name("URL");
  command
      .add_option("--rewind-cache", options.cache_folder,
                  "Where the event's past is cached; by default /var/tmp")
      ->type_name("DIR");
  command.add_option("--rewind-cache-mb", options.cache_mb, "The most that this cache takes")
      ->type_name("N")
      ->transform(decimal(0, 1e9))
      ->capture_default_str();
}

}  // namespace mixcast
