#pragma once

#include "origin/archive/kept/files.h"
#include "origin/export/excerpt.h"

namespace mixcast {

// Which exports fail because a file of kept input is lost. Such input has no numbers, so its place is known
// only from its births, or from the segment that a lone origin had stored last.

// In the organizer's words, the losses that may have cost that range something.
[[nodiscard]] std::set<std::string> name_losses(std::span<const KeptLoss> losses, const EditList& list,
                                                const ClipRange& range, const Catalog& catalog);

// Whether the event may have begun with one of them.
[[nodiscard]] bool may_have_opened(std::span<const KeptLoss> losses, const Event& event, const EditList& list,
                                   const Catalog& catalog);

// Whether a cut before the list's first clip is from the time of segments that are gone.
[[nodiscard]] bool goes_with_lost_beginning(const Held::Edge& cut, const EditList& list,
                                            const Catalog& catalog);

}  // namespace mixcast
