#include "edge/past/format.h"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

namespace mixcast::past {
namespace {

using nlohmann::json;

constexpr std::size_t kSliceFieldBytes = 13;
constexpr std::size_t kEntryBytes = 17 + sizeof(Digest);
constexpr std::size_t kMaxEventName = 32;
// A page that plays close to live asks for a slice before it is complete.
constexpr Slot kSlotsAhead = 3;

std::int64_t ms_of(EventTime time) { return time.time_since_epoch() / 1ms; }
Duration span_in(const json& ms) { return std::clamp<std::int64_t>(ms, 0, std::int64_t{1} << 48) * 1ms; }
std::string context_of(std::string_view name) { return fmt::format("mixcast past {}", name); }
void append(std::string& file, ByteView bytes) {
  file.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

std::optional<ByteView> verify_index(const ChannelId& channel, std::string_view name, Reader& file) {
  const ByteView index = file.bytes(file.u32());
  Signature signature{};
  file.copy_to(signature);
  if (!file.ok() || !real_crypto().verify(channel, context_of(name), index, signature)) return std::nullopt;
  return index;
}

// Throws if a member is missing.
Head head_in(const json& fields) {
  Head head{.event = fields.at("event"),
            .began = EventTime{span_in(fields.at("began_ms"))},
            .from = EventTime{span_in(fields.at("from_ms"))},
            .to = EventTime{span_in(fields.at("to_ms"))},
            .first = fields.at("first"),
            .last = fields.at("last"),
            .ended = fields.at("ended"),
            .window = span_in(fields.at("window_ms")),
            .cdn = fields.at("cdn")};
  for (const json& rung : fields.at("rungs")) head.rungs.push_back({rung.at("name"), rung.at("height")});
  return head;
}

}  // namespace

std::optional<SliceName> SliceName::parse(std::string_view text) {
  const std::size_t first = text.find_first_not_of("0123456789abcdef-");
  const std::size_t last = text.rfind('/');
  if (first == 0 || first > kMaxEventName || last <= first || last == std::string_view::npos)
    return std::nullopt;
  SliceName name{std::string{text.substr(0, first)}, std::string{text.substr(first + 1, last - first - 1)}};
  std::from_chars(text.data() + last + 1, text.data() + text.size(), name.slot);
  if (name.slot <= kNoSlot || !is_rung_name(name.rung) || name.to_string() != text) return std::nullopt;
  return name;
}

std::string SliceName::to_string() const { return fmt::format("{}/{}/{}", event, rung, slot); }

bool Head::covers(const SliceName& name) const {
  return name.event == event && find_rung(rungs, name.rung) && name.slot >= slot_at(from) &&
         name.slot <= slot_at(to) + (ended ? 0 : kSlotsAhead);
}

std::string sign_index(const EventKey& key, std::string_view name, ByteView index) {
  std::array<std::uint8_t, 4> size{};
  Writer{size}.u32(index.size());
  std::string file;
  append(file, size);
  append(file, index);
  append(file, real_crypto().sign(key, context_of(name), index));
  return file;
}

std::string sign_head(const EventKey& key, const Head& head) {
  json rungs = json::array();
  for (const RungInfo& rung : head.rungs) rungs.push_back({{"name", rung.name}, {"height", rung.height}});
  const json fields{{"event", head.event},
                    {"began_ms", ms_of(head.began)},
                    {"from_ms", ms_of(head.from)},
                    {"to_ms", ms_of(head.to)},
                    {"first", head.first},
                    {"last", head.last},
                    {"ended", head.ended},
                    {"window_ms", head.window / 1ms},
                    {"rungs", rungs},
                    {"cdn", head.cdn}};
  return sign_index(key, kHeadName, bytes_of(fields.dump(-1, ' ', false, json::error_handler_t::replace)));
}

std::string sign_slice(const EventKey& key, const SliceName& name, const Slice& slice) {
  Bytes index(kSliceFieldBytes + kEntryBytes * slice.segments.size());
  Writer out{index};
  out.u48(slice.previous);
  out.u48(slice.next);
  out.u8(slice.is_final);
  std::size_t media_bytes = 0;
  for (const Segment& segment : slice.segments) {
    out.u48(segment.id);
    out.u48(ms_of(segment.born));
    out.u8(segment.keyframe);
    out.u32(segment.media.size());
    out.bytes(real_crypto().hash(segment.media, {}));
    media_bytes += segment.media.size();
  }
  std::string file = sign_index(key, name.to_string(), index);
  file.reserve(file.size() + media_bytes);
  for (const Segment& segment : slice.segments) append(file, segment.media);
  return file;
}

std::optional<bool> claims_to_be_final(std::string_view beginning) {
  constexpr std::size_t kFlagAt = 4 + kSliceFieldBytes - 1;
  return beginning.size() > kFlagAt ? std::optional{beginning[kFlagAt] != 0} : std::nullopt;
}

std::optional<Head> verify_head(const ChannelId& channel, std::string_view file) {
  Reader in{bytes_of(file)};
  const auto index = verify_index(channel, kHeadName, in);
  if (!index || in.remaining() > 0) return std::nullopt;
  // Not every float converts to an integer.
  const auto is_kept = [](int, json::parse_event_t, const json& value) { return !value.is_number_float(); };
  try {
    return head_in(json::parse(*index, is_kept));
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

std::optional<Slice> verify_slice(const ChannelId& channel, const SliceName& name, std::string_view file) {
  Reader media{bytes_of(file)};
  const auto index = verify_index(channel, name.to_string(), media);
  if (!index) return std::nullopt;
  Reader in{*index};
  Slice slice{.previous = in.u48(), .next = in.u48(), .is_final = in.u8() != 0};
  while (in.remaining() > 0) {
    Segment segment{
        .id = in.u48(), .born = EventTime{in.u48() * 1ms}, .keyframe = in.u8() != 0, .size = in.u32()};
    const ByteView bytes = media.bytes(segment.size);
    if (!std::ranges::equal(in.bytes(sizeof(Digest)), real_crypto().hash(bytes, {}))) return std::nullopt;
    segment.media.assign(bytes.begin(), bytes.end());
    slice.segments.push_back(std::move(segment));
  }
  if (!in.ok() || !media.ok() || media.remaining() > 0) return std::nullopt;
  return slice;
}

}  // namespace mixcast::past
