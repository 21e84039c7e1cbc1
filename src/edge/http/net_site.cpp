#include "edge/http/net_site.h"

#include "base/crypto/hex.h"

namespace mixcast {
namespace {

// A pass is renewed within 90 s of its issue, and another period is to spare.
constexpr int kOldFolders = 3;
// A request for what is about to come waits for it, so that no cache keeps a refusal that is soon wrong.
constexpr Duration kHold = 1500ms;
// Only this near the newest segment, so that made-up names cannot take all of a cache's connections.
constexpr SegmentId kHeldWithin = 64;
constexpr Duration kStalled = 1s;
// A joiner plays once it holds a keyframe and a cushion, and not from one that is too old.
constexpr Duration kYoungestStart = 300ms;
constexpr Duration kOldestStart = 3500ms;
constexpr Duration kStartShared = 250ms;

constexpr std::string_view kBriefly = "public, max-age=1";

void append(std::string& text, ByteView bytes) { text.append(bytes.begin(), bytes.end()); }

}  // namespace

void NetSite::set_run(const Beacon& beacon) {
  if (rule_ && rule_->tickets == beacon.tickets) return;
  rule_ = beacon;
  shelves_ = {};
  secret_folders_.clear();
  former_folders_.clear();
}

void NetSite::add(Instant now, const Body& body, const std::optional<ticket::Secrets>& secrets) {
  if (!rule_ || body.index().first < rule_->first_segment) return;
  auto& segments = shelves_[body.rung()].segments;
  if (std::next(segments.insert_or_assign(body.header().id, body).first) != segments.end()) return;
  shelves_[body.rung()].last_new = now;
  while (body.born() - segments.begin()->second.born() > kMaxDelay) segments.erase(segments.begin());
  if (secrets && generation_ != secrets->generation()) {
    generation_ = secrets->generation();
    former_folders_ = secret_folders_;
    former_until_ = now + 2 * ticket::kRenewal;
  }
  secret_folders_.clear();
  for (int ago = -1; secrets && ago <= kOldFolders; ++ago)
    secret_folders_.push_back(
        to_hex(secrets->net_folder(real_crypto(), body.born() - ago * ticket::kFolderPeriod)));
}

http::Response NetSite::respond(Instant now, std::string_view path) {
  path.remove_prefix(kRoot.size());
  const std::size_t slash = path.find('/');
  const auto object = safety::Object::parse(path.substr(slash + 1));
  const std::string_view folder = path.substr(0, slash);
  // A cache may take a misspelled name for a true one, and must not keep the refusal under that.
  if (!object || folder.find_first_not_of("0123456789abcdef") != std::string_view::npos)
    return {.status = 403, .cache = "no-store"};
  if (!knows_folder(now, folder)) return {.status = 403, .cache = std::string{kBriefly}};
  return shelves_[object->rung].respond(now, *object);
}

http::Response NetSite::Shelf::respond(Instant now, const safety::Object& object) {
  if (now - last_new > kMaxDelay) segments.clear();
  const auto body =
      object.is_start() ? shared_start(now) : std::make_shared<const std::string>(run_of(object));
  if (!body->empty()) {
    return {.type = "application/octet-stream",
            .shared_body = http::SharedBody{*body, body},
            .cache = std::string{object.is_start() ? kBriefly : "public, max-age=10, immutable"}};
  }
  const SegmentId newest = segments.empty() ? 0 : segments.rbegin()->first;
  const SegmentId ahead = object.is_start() ? 0 : object.first + object.count - 1 - newest;
  // No viewer asks far ahead of a stream that flows. Someone who did could leave a refusal in the cache.
  const bool premature = now - last_new < kStalled && ahead > 0;
  const bool gone = !object.is_start() && segments.upper_bound(object.first) == segments.begin();
  return {.status = 404,
          .cache = std::string{premature ? "no-store" : kBriefly},
          .hold = !gone && std::abs(ahead) <= kHeldWithin ? kHold : 0ms};
}

bool NetSite::knows_folder(Instant now, std::string_view folder) const {
  if (rule_ && !rule_->tickets) return folder == to_hex(channel_);
  return std::ranges::count(secret_folders_, folder) > 0 ||
         (now < former_until_ && std::ranges::count(former_folders_, folder) > 0);
}

// It is large, so slow readers must not each make us hold a copy.
std::shared_ptr<const std::string> NetSite::Shelf::shared_start(Instant now) {
  if (now - start_made > kStartShared || last_start->empty()) {
    last_start = std::make_shared<const std::string>(start(now));
    start_made = now;
  }
  return last_start;
}

std::string NetSite::Shelf::start(Instant now) const {
  if (now - last_new > kStalled) return {};
  const EventTime edge = segments.rbegin()->second.born();
  const auto keyframe = std::find_if(segments.rbegin(), segments.rend(), [&](const auto& entry) {
    return entry.second.header().keyframe && edge - entry.second.born() >= kYoungestStart;
  });
  if (keyframe == segments.rend() || edge - keyframe->second.born() > kOldestStart) return {};
  std::string body;
  for (auto each = std::prev(keyframe.base()); each != segments.end(); ++each) {
    if (body.size() + each->second.whole().size() > safety::kMaxAnswerBytes) break;
    append(body, each->second.whole());
  }
  return body;
}

// All of it, or nothing.
std::string NetSite::Shelf::run_of(const safety::Object& object) const {
  std::string body;
  for (SegmentId id = object.first; object.has(id); ++id) {
    const auto found = segments.find(id);
    if (found == segments.end()) return {};
    append(body, found->second.whole());
  }
  return body;
}

}  // namespace mixcast
