#include "protocol/mesh/segments/piece.h"

namespace mixcast {

PieceIndex PieceIndex::read(ByteView piece) {
  PieceIndex index;
  if (piece.empty() || bytes_for(piece.back()) > piece.size()) return index;
  Reader in{piece.last(bytes_for(piece.back()))};
  index.versions.resize(piece.back());
  for (Entry& entry : index.versions) entry = {.size = in.u16(), .after = in.u16() * kStep};
  index.first = in.u48();
  return index;
}

void PieceIndex::write(ByteSpan piece) const {
  Writer out{piece.last(bytes_for(versions.size()))};
  for (const Entry& entry : versions) {
    out.u16(entry.size);
    out.u16(entry.after / kStep);
  }
  out.u48(first);
  out.u8(versions.size());
}

}  // namespace mixcast
