#include "base/trace.h"

namespace mixcast {

TraceField::TraceField(std::string_view name, std::string_view text) : json_(fmt::format(R"("{}":")", name)) {
  for (const char letter : text) {
    const bool plain = letter >= ' ' && letter <= '~' && letter != '"' && letter != '\\';
    json_ += plain ? std::string{letter} : fmt::format("\\u{:04x}", static_cast<unsigned char>(letter));
  }
  json_ += '"';
}

TraceField::TraceField(std::string_view name, PeerId peer)
    : TraceField(name, fmt::format("{:016x}", static_cast<std::uint64_t>(peer))) {}

void Tracer::record(std::string_view decision, std::initializer_list<TraceField> fields) {
  std::string line = fmt::format(R"({{"t_ms":{:.1f},"what":"{}")", to_ms(time()), decision);
  for (const TraceField& field : fields) line += ',' + field.json();
  write(line + "}\n");
}

}  // namespace mixcast
