#include "origin/ingest/hls/opener.h"

#include <openssl/evp.h>
#include <sys/mman.h>

#include "base/crypto/base64.h"
#include "media/ts_packet.h"
#include "origin/ingest/ffmpeg_command.h"
#include "origin/ingest/hls/account.h"
#include "origin/ingest/hls/download.h"
#include "origin/ingest/hls/mp4_segment.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kBlockBytes = 16;

using Block = std::array<std::uint8_t, kBlockBytes>;

Block iv_of(std::int64_t sequence) {
  Block iv{};
  for (std::size_t at = kBlockBytes; sequence != 0; sequence >>= 8)
    iv[--at] = static_cast<std::uint8_t>(sequence);
  return iv;
}

Result<Bytes> decrypt(const Bytes& secret, const Bytes& key, const Block& iv) {
  if (key.size() != kBlockBytes) return fail("its key has {} bytes, and not {}", key.size(), kBlockBytes);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher{EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free};
  Bytes clear(secret.size() + kBlockBytes);
  int size = 0;
  int rest = 0;
  if (EVP_DecryptInit_ex(cipher.get(), EVP_aes_128_cbc(), nullptr, key.data(), iv.data()) != 1 ||
      EVP_DecryptUpdate(cipher.get(), clear.data(), &size, secret.data(), static_cast<int>(secret.size())) !=
          1 ||
      EVP_DecryptFinal_ex(cipher.get(), clear.data() + size, &rest) != 1)
    return fail("its key does not decrypt it");
  clear.resize(size + rest);
  return clear;
}

// A playlist may hold a key or an init segment itself (RFC 2397).
Result<Bytes> fetch_or_read(const Resource& resource, const Opener::Fetch& fetch) {
  constexpr std::string_view kBase64 = ";base64,";
  if (!resource.uri.starts_with("data:")) return fetch(resource);
  const std::size_t at = resource.uri.find(kBase64);
  auto bytes = at != std::string::npos ? from_base64(resource.uri.substr(at + kBase64.size())) : std::nullopt;
  if (!bytes) return fail("a data: URI of its playlist is not base64");
  return std::move(*bytes);
}

// Packed audio has its first timestamp in an ID3 tag, which FFmpeg does not heed.
std::optional<std::int64_t> packed_start(ByteView bytes) {
  constexpr char kOwner[] = "com.apple.streaming.transportStreamTimestamp";
  if (!std::ranges::equal(bytes.first(std::min<std::size_t>(bytes.size(), 3)), std::string_view{"ID3"}))
    return std::nullopt;
  const ByteView stamp{std::ranges::search(bytes, kOwner).end(), bytes.end()};
  if (stamp.size() < 8) return std::nullopt;
  return std::int64_t{stamp[3] & 1} << 32 | std::int64_t{stamp[4]} << 24 | stamp[5] << 16 | stamp[6] << 8 |
         stamp[7];
}

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

// Files in memory spare us the threads that pipes would need. The pictures get earlier times by `sooner_s`.
Result<Bytes> repack(const Bytes& bytes, double sooner_s = 0) {
  constexpr std::string_view kInput = "-format_whitelist mov,aac,mp3,ac3,eac3 -i /dev/stdin";
  const auto start = packed_start(bytes);
  const Fd input{memfd_create("segment", MFD_CLOEXEC)};
  const Fd output{memfd_create("repacked", MFD_CLOEXEC)};
  Pipe log = Pipe::open();
  if (!input || !output || !write_all(input.get(), bytes)) return fail_errno("cannot hold it in memory");
  Command command =
      ffmpeg({split(fmt::format("-timelimit 20 -copyts {0} -itsoffset -{1:.6f} {0}", kInput, sooner_s)),
              split("-map 1:V? -map 0:a? -c copy -copyinkf"),
              split("-mpegts_copyts 1 -avoid_negative_ts disabled -output_ts_offset"),
              {fmt::format("{}us", start.value_or(0) * 1'000'000 / kTsTicksPerSecond)}});
  command.input = input.get();
  command.output = output.get();
  command.errors = log.writing.get();
  return Child::start(command).and_then([&](Child child) -> Result<Bytes> {
    std::string cause;
    for_each_line(std::move(log), [&](const std::string& line) { cause = cause.empty() ? line : cause; });
    if (!child.wait().ok())
      return fail("it is neither MPEG-TS, fMP4 nor packed audio that FFmpeg can repack: {}", cause);
    return read_file(path_of(output), 2 * kMostSegmentBytes);
  });
}

}  // namespace

Result<> check_opening(const Entry& entry) {
  const std::optional<Key>& key = entry.media.key;
  if (key && (key->method != "AES-128" || !key->format.empty()))
    return fail("it is encrypted with {}{}{}, and an input can have only plain AES-128. --carry takes any",
                key->method, key->format.empty() ? "" : " for ", key->format);
  if (entry.init && !is_on_path("ffmpeg")) return fail("fMP4 needs FFmpeg, which is not on the PATH");
  return {};
}

Result<Opener::Opened> Opener::open(const Entry& entry, const Fetch& fetch) {
  if (const auto checked = check_opening(entry); !checked) return tl::unexpected{checked.error()};
  if (entry.init && (!init_ || init_->from != *entry.init)) {
    auto init = fetch_clear(*entry.init, entry.sequence, fetch);
    if (!init) return tl::unexpected{init.error()};
    init_ = {*entry.init, std::move(*init)};
  }
  auto opened = fetch_clear(entry.media, entry.sequence, fetch).and_then([&](Bytes bytes) -> Result<Opened> {
    if (bytes.empty()) return fail("it is empty");
    const std::uint64_t content = digest_of(bytes);
    if (entry.init) bytes.insert(bytes.begin(), init_->bytes.begin(), init_->bytes.end());
    return unpack(std::move(bytes), entry.init.has_value()).map([&](Opened each) {
      each.content = content;
      return each;
    });
  });
  if (!opened) forget();  // An old key now and then passes the check of the padding.
  return opened;
}

Result<Opener::Opened> Opener::unpack(Bytes bytes, bool is_fragment) {
  if (bytes.front() == kTsSyncByte) {
    if (bytes.size() % kTsPacketBytes != 0) return fail("it is cut short");
    return Opened{std::move(bytes)};
  }
  if (!is_fragment) return repack(bytes).map([](Bytes packets) { return Opened{std::move(packets)}; });
  return Mp4Segment::read(bytes).and_then([&](const Mp4Segment& segment) {
    // FFmpeg would show such pictures later, where they are to be decoded sooner.
    reordering_ = std::max(reordering_, segment.earliest_showing());
    return repack(bytes, segment.show_later(bytes, reordering_)).map([&](Bytes packets) {
      std::string lacking = segment.lacking_in(packets);
      return Opened{std::move(packets), std::move(lacking)};
    });
  });
}

Result<Bytes> Opener::fetch_clear(const Resource& resource, std::int64_t sequence, const Fetch& fetch) {
  if (!resource.key) return fetch_or_read(resource, fetch);
  if (const Resource place{.uri = resource.key->uri}; !key_ || key_->from != place) {
    auto key = fetch_or_read(place, fetch);
    if (!key) return key;
    key_ = {place, std::move(*key)};
  }
  return fetch_or_read(resource, fetch).and_then([&](const Bytes& secret) {
    auto clear = decrypt(secret, key_->bytes, resource.key->iv.value_or(iv_of(sequence)));
    if (!clear) key_.reset();  // Its address may have a new one.
    return clear;
  });
}

}  // namespace mixcast::ingest::hls
