cmake_minimum_required(VERSION 3.25)
project(mixcast VERSION 0.1.0 LANGUAGES CXX)

include(tools/ccache.cmake)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

# Finds memory errors and undefined behavior. Off, since it is slow enough to break promises on a busy machine
# (journal/true-lab.md). `make sanitize` turns it on: run that before a release. The gain was not measured.
option(MIXCAST_SANITIZE "Build with AddressSanitizer and UBSan" OFF)
# Finds inputs that break a parser: one forged an archive's record in 19 minutes (journal/archive.md). Off, since it is
# slow and needs clang. `make fuzz` turns it on: run that after changing a parser.
option(MIXCAST_FUZZ "Build for libFuzzer, with the sanitizers; needs clang 16 or later" OFF)
if(MIXCAST_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
if(MIXCAST_SANITIZE OR MIXCAST_FUZZ)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)  # False alarms inside <regex>.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)  # Empty optionals and indices past the end.
  add_link_options(-fsanitize=address,undefined)
endif()

find_package(fmt REQUIRED)
find_package(Threads REQUIRED)

# One library for a folder, less its subfolder WITHOUT. DEPENDS lists the layers below it.
function(mixcast_layer name folder)
  cmake_parse_arguments(ARG "" "WITHOUT" "DEPENDS" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${folder}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$|/${folder}/${ARG_WITHOUT}/")
  add_library(${name} STATIC ${sources})
  target_link_libraries(${name} PUBLIC ${ARG_DEPENDS})
endfunction()

include_directories(src ${PROJECT_SOURCE_DIR})
add_subdirectory(web)
mixcast_layer(mixcast_base src/base DEPENDS fmt::fmt nettle sodium crypto)
# It exists only for x86. Without it, servers seal with OpenSSL.
find_library(IPSEC_MB IPSec_MB)
if(IPSEC_MB)
  target_link_libraries(mixcast_base PUBLIC ${IPSEC_MB})
  set_property(SOURCE src/base/crypto/gcm_wide.cpp PROPERTY COMPILE_DEFINITIONS MIXCAST_HAS_IPSEC_MB)
endif()
mixcast_layer(mixcast_media src/media DEPENDS mixcast_base)
mixcast_layer(mixcast_protocol src/protocol DEPENDS mixcast_media isal ssl crypto)
mixcast_layer(mixcast_http src/platform/http DEPENDS mixcast_base mixcast_web Threads::Threads curl ssl crypto)
mixcast_layer(mixcast_platform src/platform WITHOUT http DEPENDS mixcast_base Threads::Threads miniupnpc natpmp)
mixcast_layer(mixcast_host src/host DEPENDS mixcast_protocol mixcast_platform mixcast_http)
mixcast_layer(mixcast_viewer src/viewer WITHOUT wasm DEPENDS mixcast_host)
mixcast_layer(mixcast_edge src/edge DEPENDS mixcast_viewer)
mixcast_layer(mixcast_origin src/origin WITHOUT ingest DEPENDS mixcast_edge)
mixcast_layer(mixcast_cli src/cli DEPENDS mixcast_origin)
# A program of its own, so that only it loads libsrt and libsrtp.
mixcast_layer(mixcast_ingest src/origin/ingest DEPENDS mixcast_platform mixcast_http mixcast_protocol srt srtp2 ssl crypto)
set_property(SOURCE src/host/metrics/vitals.cpp PROPERTY COMPILE_DEFINITIONS MIXCAST_VERSION="${PROJECT_VERSION}")

add_executable(mixcast-ingest src/origin/ingest/main.cpp)
target_link_libraries(mixcast-ingest PRIVATE mixcast_ingest)

add_executable(mixcast src/cli/main.cpp)
target_link_libraries(mixcast PRIVATE mixcast_cli)
target_compile_definitions(mixcast PRIVATE MIXCAST_VERSION="${PROJECT_VERSION}")

add_subdirectory(lab)
enable_testing()
add_subdirectory(tests)
add_subdirectory(bench)
if(MIXCAST_FUZZ)
  add_subdirectory(fuzz)
endif()
