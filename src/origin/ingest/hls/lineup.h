#pragma once

#include "origin/ingest/hls/playlist.h"

namespace mixcast::ingest::hls {

// One media playlist to follow: a variant, which becomes a rung, or audio, which goes with every rung.
struct Track {
  std::string uri;
  int program = 0;  // A variant's place in the master playlist, from 1. Audio has none.
  int height = 0;
  std::string rung_name;
  std::string language;  // Of audio, as the master playlist has it.
  int depth = 0;  // By how many folders it lies below the one that holds all of the master's playlists.
  bool has_rivals = false;  // A player may choose another of its kind, which is not followed.
  bool has_twin = false;    // Such a one differs from it only as a CDN may: in host, first folders or query.

  [[nodiscard]] bool is_variant() const { return program != 0; }
};

struct Lineup {
  std::vector<Track> tracks;    // The variants from the highest down, and then the audio, its default first.
  bool has_inner_audio = true;  // Audio inside the variants is meant to be heard.

  [[nodiscard]] std::vector<std::string> rung_names() const;
  // Whether only addresses differ.
  [[nodiscard]] bool is_like(const Lineup& other) const;
};

struct Wishes {
  bool is_carried = false;    // It takes any codecs, and only the default audio.
  bool wants_one = false;     // The highest variant only.
  std::vector<int> programs;  // The variants to take. Empty is all that can be rungs.
  std::vector<std::string> rung_names;
};

// `own_uri` stands for a master playlist without variants, which is a media playlist.
Result<Lineup> choose_lineup(const Master& master, const std::string& own_uri, const Wishes& wishes);

}  // namespace mixcast::ingest::hls
