#pragma once

#include <filesystem>

#include "platform/http/server.h"

namespace mixcast::lab {

// A self-signed one, in that folder.
Result<http::Certificate> make_certificate(const std::filesystem::path& folder);

// `mixcast-lab site` serves the watch page and its code, as a CDN would, until a stop is requested.
Result<> run_static_site(const std::string& listen, const http::Certificate& certificate);

}  // namespace mixcast::lab
