#pragma once

#include "origin/ingest/hls/download.h"
#include "origin/ingest/hls/lineup.h"

// Which part of a segment's address a CDN may change, and which tells it from the site's other segments
// (docs/spec/carrying.md).
namespace mixcast::ingest::hls {

struct Place {
  std::string root;                // Its host and first folders, for which a CDN may have any others.
  std::string folders;             // Those between the root and its name, each with its "/".
  std::vector<std::string> query;  // Each "name=value".
};

[[nodiscard]] Place place_of(const Download& download, const Track& track);

// Sets each track's `depth`, `has_rivals` and `has_twin`. `master_url` resolves the playlists' URIs.
void survey(Lineup& lineup, const Master& master, const std::string& master_url);

}  // namespace mixcast::ingest::hls
