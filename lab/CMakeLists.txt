find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)

mixcast_layer(mixcast_lab lab
  DEPENDS mixcast_mesh mixcast_media tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json Threads::Threads)

add_executable(mixcast-lab main.cpp)
target_link_libraries(mixcast-lab PRIVATE mixcast_lab)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS report/page.html)
file(READ report/page.html page)
file(CONFIGURE OUTPUT page_template.cpp @ONLY CONTENT [[#include <string_view>
namespace mixcast::lab { extern const std::string_view kPageTemplate = R"page(@page@)page"; }
]])
target_sources(mixcast_lab PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_template.cpp)
