#pragma once

#include <span>

#include "media/program.h"

// A ladder that is made here carries the names of its rungs in its own tables, so they are stored, copied and
// served with the video. The *label* is a private descriptor in the PMT entry of any video track: the tag
// 0xe4, "mxrg", and the names of all video tracks in the tables' order, with a space between two. It has
// "mxrn" instead if the rungs are a packager's, and only their names are ours, or "mxrc" if they carry its
// files. "mxrg" on the first video is an older archive's "mxrn".
namespace mixcast {

enum class Rungs : std::uint8_t { kTranscoded, kReceived, kCarried };

[[nodiscard]] Bytes rung_label(std::span<const std::string> names, Rungs rungs = Rungs::kTranscoded);
// A name for each of ProgramTables::videos(), or none. Labelled rungs keep that order, whatever their
// heights.
[[nodiscard]] std::vector<std::string> labelled_rungs(std::span<const ElementaryStream> videos);
[[nodiscard]] bool is_labelled_as(Rungs rungs, std::span<const ElementaryStream> videos);

}  // namespace mixcast
