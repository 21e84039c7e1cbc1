#pragma once

#include "protocol/ticket/keys.h"

namespace mixcast::past {

// In an event with tickets, servers pass each other the past encrypted. An edge guesses where its origin is,
// and often asks by plain HTTP. So neither its request nor the answer may be of use to anyone else.
class ServerKey {
 public:
  explicit ServerKey(const ticket::Secrets& secrets);

  // It leads to that one file, and only to its encrypted form.
  [[nodiscard]] std::string path_of(std::string_view name) const;
  [[nodiscard]] std::optional<std::string_view> name_in(std::string_view path) const;

  [[nodiscard]] std::string encrypt(std::string_view name, std::string_view file) const;
  [[nodiscard]] std::optional<std::string> decrypt(std::string_view name, std::string_view body) const;

 private:
  [[nodiscard]] Key key_for(std::string_view purpose, std::string_view name) const;

  Seed seed_;
};

}  // namespace mixcast::past
