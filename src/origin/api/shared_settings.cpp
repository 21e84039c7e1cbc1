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

Result<Settings> SharedSettings::read(const SharedPoster& at_hand) {
  for (std::int64_t tried = -1;;) {
    if (const auto done = read_entry(); !done) return fail("{}", done.error());
    const std::string name = settings_.poster_name();
    settings_.poster = at_hand && at_hand->sha256 == name ? at_hand : nullptr;
    if (name.empty() || settings_.poster || std::exchange(tried, entry_.revision) == entry_.revision)
      return settings_;
    const auto entry = patient_.read(poster_key(name));
    const SharedPoster poster = entry ? make_poster(unseal(entry->value)).value_or(nullptr) : nullptr;
    if (poster && poster->sha256 == name) settings_.poster = poster;
    if (!entry || settings_.poster) return settings_;
    lacks_poster_ = true;  // Unless a partner has just replaced it, which the next turn shows.
  }
}

Result<> SharedSettings::read_entry() {
  auto entry = etcd_.read(prefix_ + "settings");
  if (!entry) return fail("{}", entry.error());
  if (entry->revision == entry_.revision && entry->value == entry_.value) return {};
  Settings settings = parse_settings(unseal(entry->value)).value_or(Settings{});
  const Result<bool> is_whole =
      settings.poster_name().empty() ? true : etcd_.has_value(poster_key(settings.poster_name()));
  if (!is_whole) return fail("{}", is_whole.error());
  entry_ = std::move(*entry);
  settings_ = std::move(settings);
  lacks_poster_ = !*is_whole;
  return {};
}

Result<bool> SharedSettings::write(const Settings& settings) {
  const std::string old_poster = settings_.poster_name();
  const bool changes_poster = settings.poster_name() != old_poster;
  Etcd::Writes posters;
  if (settings.poster && (changes_poster || lacks_poster_))
    posters[poster_key(settings.poster_name())] = seal(settings.poster->bytes);
  if (changes_poster && !old_poster.empty()) posters[poster_key(old_poster)] = std::nullopt;
  const nlohmann::json text = write_settings(settings);
  if (posters.empty() && text == write_settings(settings_)) return true;
  const std::string value = seal(text.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  return (posters.empty() ? etcd_ : patient_)
      .compare_and_swap(prefix_ + "settings", {value, entry_.revision}, entry_.value, posters)
      .map([&](const Etcd::Entry& after) { return after.value == value; });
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
