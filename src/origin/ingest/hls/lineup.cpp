#include "origin/ingest/hls/lineup.h"

#include "base/ladder.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kMostAudios = 16;

enum class Codec : std::uint8_t { kH264, kHevc, kOther, kNone };  // Of video, the most wanted first.

Codec codec_of(const Master::Variant& variant) {
  const auto names = [&](const char* codec) { return variant.codecs.find(codec) != std::string::npos; };
  if (variant.codecs.empty() || names("avc")) return Codec::kH264;
  if (names("hvc") || names("hev")) return Codec::kHevc;
  return variant.height != 0 || names("av01") || names("vp09") || names("dvh") ? Codec::kOther : Codec::kNone;
}

// Master playlists list a variant again for each group of audio, and for each backup server.
bool repeats(const Master::Variant& a, const Master::Variant& b) {
  return a.uri == b.uri || (a.bandwidth == b.bandwidth && a.height == b.height && a.codecs == b.codecs);
}

std::vector<int> usual_programs(const std::vector<Master::Variant>& variants, bool is_carried) {
  const Codec best = codec_of(std::ranges::min(variants, {}, codec_of));
  std::vector<int> programs;
  std::vector<Master::Variant> fitting;
  for (int program = 0; const Master::Variant& variant : variants) {
    ++program;
    const bool fits = codec_of(variant) == best || (is_carried && codec_of(variant) != Codec::kNone);
    if (!fits) continue;
    if (std::ranges::none_of(fitting, [&](const auto& each) { return repeats(each, variant); }))
      programs.push_back(program);
    fitting.push_back(variant);
  }
  std::ranges::stable_sort(programs, std::greater{}, [&](int each) { return variants[each - 1].bandwidth; });
  return programs;
}

Result<> check_programs(const std::vector<int>& programs, const std::vector<Master::Variant>& variants,
                        bool is_carried) {
  if (programs.size() > kMaxRungs)
    return fail("it has {} variants, and a ladder at most {}. Choose by their places in it, with --program",
                programs.size(), kMaxRungs);
  for (const int program : programs) {
    if (program > std::ssize(variants))
      return fail("--program {}: it has only {} variants", program, variants.size());
    const Master::Variant& variant = variants[program - 1];
    if (!is_carried && codec_of(variant) > Codec::kHevc)
      return fail("variant {} has the codecs {}, and an input needs H.264 or HEVC. --carry takes any",
                  program, variant.codecs);
  }
  return {};
}

std::string name_for(const Master::Variant& variant, const std::vector<std::string>& taken) {
  const std::string name =
      variant.height != 0 ? fmt::format("{}p", variant.height) : fmt::format("r{}", taken.size());
  return std::ranges::count(taken, name) == 0 ? name : fmt::format("{}-{}", name, taken.size() + 1);
}

void add_audio(Lineup& lineup, std::vector<Master::Audio> audios, const std::string& group, bool is_carried) {
  std::erase_if(audios, [&](const Master::Audio& audio) { return audio.group != group; });
  std::ranges::stable_partition(audios, &Master::Audio::is_default);
  audios.resize(std::min(audios.size(), is_carried ? 1 : kMostAudios));
  lineup.has_inner_audio = audios.empty();
  for (const Master::Audio& audio : audios) {
    if (audio.uri.empty() || std::ranges::count(lineup.tracks, audio.uri, &Track::uri) > 0)
      lineup.has_inner_audio = true;
    else
      lineup.tracks.push_back({.uri = audio.uri, .language = audio.language});
  }
}

}  // namespace

std::vector<std::string> Lineup::rung_names() const {
  std::vector<std::string> names;
  for (const Track& track : tracks) {
    if (track.is_variant()) names.push_back(track.rung_name);
  }
  return names;
}

bool Lineup::is_like(const Lineup& other) const {
  return std::ranges::equal(tracks, other.tracks, [](const Track& a, const Track& b) {
    return a.program == b.program && a.height == b.height && a.language == b.language;
  });
}

Result<Lineup> choose_lineup(const Master& master, const std::string& own_uri, const Wishes& wishes) {
  const auto variants =
      master.variants.empty() ? std::vector<Master::Variant>{{.uri = own_uri}} : master.variants;
  std::vector<int> programs =
      wishes.programs.empty() ? usual_programs(variants, wishes.is_carried) : wishes.programs;
  if (wishes.wants_one) programs.resize(1);
  return check_programs(programs, variants, wishes.is_carried).map([&] {
    Lineup lineup;
    const bool has_names = wishes.rung_names.size() == programs.size();
    for (const int program : programs) {
      const Master::Variant& variant = variants[program - 1];
      const std::string name =
          has_names ? wishes.rung_names[lineup.tracks.size()] : name_for(variant, lineup.rung_names());
      lineup.tracks.push_back(
          {.uri = variant.uri, .program = program, .height = variant.height, .rung_name = name});
    }
    add_audio(lineup, master.audios, variants[programs.front() - 1].audio_group, wishes.is_carried);
    return lineup;
  });
}

}  // namespace mixcast::ingest::hls
