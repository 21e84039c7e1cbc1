#pragma once

#include <span>

#include "media/program.h"

// A ladder that is made here carries the names of its rungs in its own tables, so they are stored, copied and
// served with the video. The *label* is a private descriptor in the PMT entry of any video track: the tag
// 0xe4, "mxrg", and the names of all video tracks in the tables' order, with a space between two.
namespace mixcast {

[[nodiscard]] Bytes rung_label(std::span<const std::string> names);
// A name for each of ProgramTables::videos(), or none. Labelled rungs keep that order, whatever their
// heights.
[[nodiscard]] std::vector<std::string> labelled_rungs(std::span<const ElementaryStream> videos);

}  // namespace mixcast
