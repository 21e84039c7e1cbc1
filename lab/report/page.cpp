#include "lab/report/report.h"

namespace mixcast::lab {

// Made from page.html by lab/CMakeLists.txt.
extern const std::string_view kPageTemplate;

std::string make_page(const Json& report) {
  constexpr std::string_view kPlaceholder = "/*REPORT*/";
  std::string data;
  // A name from the scenario must not be able to end the script.
  for (const char letter : report.dump()) data += letter == '<' ? "\\u003c" : std::string(1, letter);
  std::string page{kPageTemplate};
  return page.replace(page.find(kPlaceholder), kPlaceholder.size(), data);
}

}  // namespace mixcast::lab
