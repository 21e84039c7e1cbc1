#pragma once

#include <map>
#include <string>

#include "platform/os/system.h"

// Root runs `check`, `archive` and `ticket` with the package's settings. But those are for the units in
// packaging/, which run as a user of their own, see less of the machine, and keep their files elsewhere.
namespace mixcast {

bool is_services_file(const Path& settings);

// Makes the service's folder the default of --data.
void use_services_folder();

// Fails if the role's unit could not use one of those settings. It only warns if the organizer has changed
// that unit, and may have given it more rights.
Result<> check_for_service(const std::string& role, std::map<std::string, Path> paths);

}  // namespace mixcast
