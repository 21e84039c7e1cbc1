#include "origin/api/shared_settings.h"

#include <sodium.h>

#include <nlohmann/json.hpp>

#include "base/crypto/hex.h"
#include "origin/failover/heartbeat.h"
#include "platform/os/system.h"

namespace mixcast::api {
namespace {

using standby::Etcd;

constexpr Duration kPosterPatience = 1500ms;

// A swap that must fail.
Result<Etcd::Entry> read_entry(Etcd& etcd, const std::string& key) {
  return etcd.compare_and_swap(key, {.revision = -1});
}

}  // namespace

Result<SharedSettings> SharedSettings::open(const standby::EtcdConfig& config, const EventKey& key) {
  standby::EtcdConfig patient = config;
  patient.patience = kPosterPatience;
  return Etcd::open(config).and_then([&](Etcd etcd) {
    return Etcd::open(patient).map([&](Etcd other) {
      return SharedSettings{std::move(etcd), std::move(other), key};
    });
  });
}

SharedSettings::SharedSettings(Etcd etcd, Etcd patient, const EventKey& key)
    : etcd_(std::move(etcd)),
      patient_(std::move(patient)),
      key_(standby::partner_key(key, "settings")),
      prefix_(fmt::format("/mixcast/{}/", to_hex(key.channel))) {}

Result<Settings> SharedSettings::read() {
  return read_entry(etcd_, prefix_ + "settings").map([&](Etcd::Entry entry) {
    entry_ = std::move(entry);
    return settings_ = parse_settings(unseal(entry_.value)).value_or(Settings{});
  });
}

Result<SharedPoster> SharedSettings::read_poster(const std::string& name) {
  return read_entry(patient_, prefix_ + "poster-" + name).map([&](const Etcd::Entry& entry) {
    const SharedPoster poster = make_poster(unseal(entry.value)).value_or(nullptr);
    return poster && poster->sha256 == name ? poster : nullptr;
  });
}

Result<bool> SharedSettings::write(const Settings& settings) {
  const nlohmann::json text = write_settings(settings);
  if (text == write_settings(settings_)) return true;
  const std::string old_poster = settings_.poster_name();
  const bool changes_poster = settings.poster_name() != old_poster;
  if (changes_poster && settings.poster) {
    if (const auto written = write_poster(settings.poster_name(), seal(settings.poster->bytes)); !written)
      return fail("{}", written.error());
  }
  const std::string value = seal(text.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  return etcd_.compare_and_swap(prefix_ + "settings", {value, entry_.revision}, entry_.value)
      .map([&](const Etcd::Entry& after) {
        if (after.value != value) return false;
        if (changes_poster && !old_poster.empty()) std::ignore = write_poster(old_poster, "");
        return true;
      });
}

Result<> SharedSettings::write_poster(const std::string& name, const std::string& value) {
  const std::string key = prefix_ + "poster-" + name;
  return read_entry(patient_, key)
      .and_then([&](const Etcd::Entry& seen) {
        return patient_.compare_and_swap(key, {value, seen.revision}, seen.value);
      })
      .map([](const Etcd::Entry&) {});
}

std::string SharedSettings::seal(std::string_view text) const {
  Bytes sealed(crypto_secretbox_NONCEBYTES + crypto_secretbox_MACBYTES + text.size());
  std::ranges::copy_n(fresh_seed().begin(), crypto_secretbox_NONCEBYTES, sealed.begin());
  crypto_secretbox_easy(&sealed[crypto_secretbox_NONCEBYTES], bytes_of(text).data(), text.size(),
                        sealed.data(), key_.data());
  return {sealed.begin(), sealed.end()};
}

// Empty if it is not authentic.
std::string SharedSettings::unseal(std::string_view sealed) const {
  if (sealed.size() < crypto_secretbox_NONCEBYTES + crypto_secretbox_MACBYTES) return "";
  const ByteView box = bytes_of(sealed).subspan(crypto_secretbox_NONCEBYTES);
  Bytes text(box.size());
  if (crypto_secretbox_open_easy(text.data(), box.data(), box.size(), bytes_of(sealed).data(), key_.data()) !=
      0)
    return "";
  return {text.begin(), text.end() - crypto_secretbox_MACBYTES};
}

}  // namespace mixcast::api
