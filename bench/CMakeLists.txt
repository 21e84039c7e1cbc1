find_package(benchmark REQUIRED)
find_package(GTest REQUIRED)

# One program for each file: bench/link_bench.cpp becomes build/bench/link_bench.
# A file without a main() gets Google Benchmark's.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)

add_custom_target(benchmarks)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PRIVATE mixcast_lab GTest::gtest benchmark::benchmark_main)
  target_compile_definitions(${name} PRIVATE MIXCAST_BIN_DIR="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  add_dependencies(benchmarks ${name})
endforeach()
