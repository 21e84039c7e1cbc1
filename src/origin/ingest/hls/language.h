#pragma once

#include "media/program.h"

namespace mixcast::ingest::hls {

// Gives audio that names no language the one of a master playlist, such as "en" or "pt-BR".
void name_language(ElementaryStream& audio, const std::string& language);

}  // namespace mixcast::ingest::hls
