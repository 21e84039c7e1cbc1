file(GLOB harness CONFIGURE_DEPENDS harness/*.cpp)
add_library(mixcast_fuzz_harness STATIC EXCLUDE_FROM_ALL ${harness} ${PROJECT_SOURCE_DIR}/lab/stand_in_crypto.cpp)
target_link_libraries(mixcast_fuzz_harness PUBLIC mixcast_origin mixcast_ingest)
# Coverage of the harness would only slow the search and lead it astray.
target_compile_options(mixcast_fuzz_harness PRIVATE -fno-sanitize=fuzzer-no-link)
# It is linked but never run, and clang takes many minutes to instrument Beast.
target_compile_options(mixcast_http PRIVATE -fno-sanitize=all -O0)

# One program for each file: fuzz/links_fuzzer.cpp becomes build-fuzz/fuzz/links_fuzzer.
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)

add_custom_target(fuzzers)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PRIVATE mixcast_fuzz_harness -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
endforeach()
