#pragma once

#include "protocol/mesh/demand/admission.h"
#include "protocol/mesh/demand/lanes.h"

namespace mixcast {

// Reads from a viewer's lanes, segments and neighbors what its Admission decides by.
// `carried`: what it decodes is the safety net's doing.
[[nodiscard]] Admission::Outlook outlook_of(Instant now, const Neighborhood& neighbors, const Store& store,
                                            const Supplier& supplier, const Lanes& lanes, bool carried);

}  // namespace mixcast
