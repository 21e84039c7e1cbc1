find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)

mixcast_layer(mixcast_lab lab
  DEPENDS mixcast_origin tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json Threads::Threads)

add_executable(mixcast-lab main.cpp)
target_link_libraries(mixcast-lab PRIVATE mixcast_lab $<$<NOT:$<BOOL:${MIXCAST_SANITIZE}>>:jemalloc>)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS report/page.html)
file(READ report/page.html page)
file(CONFIGURE OUTPUT page_template.cpp @ONLY CONTENT [[#include <string_view>
namespace mixcast::lab { extern const std::string_view kPageTemplate = R"page(@page@)page"; }
]])
target_sources(mixcast_lab PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_template.cpp)

# Optimizing across files makes simulations a tenth faster. It makes a link much slower, so the objects hold
# plain code too, for every other program.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_BUILD_TYPE STREQUAL Release AND NOT MIXCAST_SANITIZE)
  foreach(layer base protocol edge lab)
    target_compile_options(mixcast_${layer} PRIVATE -flto -ffat-lto-objects)
  endforeach()
  target_link_options(mixcast_base INTERFACE $<IF:$<STREQUAL:$<TARGET_PROPERTY:NAME>,mixcast-lab>,-flto=auto,-fno-lto>)
endif()
