#pragma once

#include "base/address.h"
#include "platform/http/message.h"

namespace mixcast::http {

// Any web site can make a browser send requests to a local port. This tells those from the person's own.
[[nodiscard]] bool comes_from_another_site(const Request& request, const Address& listening_on);

}  // namespace mixcast::http
