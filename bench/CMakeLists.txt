find_package(benchmark REQUIRED)
find_package(GTest REQUIRED)

# One program for each file: bench/link_bench.cpp becomes build/bench/link_bench.
# A file without a main() gets Google Benchmark's.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)

set(tracker_browsers_bench_briefly 1000 330 2)

add_custom_target(benchmarks)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PRIVATE mixcast_lab GTest::gtest benchmark::benchmark_main)
  target_compile_definitions(${name} PRIVATE MIXCAST_BIN_DIR="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  add_dependencies(benchmarks ${name})

  # The tests run each once, to see that it still works. They judge no figure.
  if(NOT MIXCAST_SANITIZE)
    add_dependencies(tests ${name})
    add_test(NAME product.${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/ctest/in-pool $<TARGET_FILE:${name}> ${${name}_briefly})
    set_tests_properties(product.${name} PROPERTIES
      LABELS realtime PROCESSORS 4 RESOURCE_GROUPS pools:4 COST 150 TIMEOUT 300 ENVIRONMENT BENCHMARK_MIN_TIME=0.01)
  endif()
endforeach()

# For million/run.mjs.
add_executable(stand_in_edge EXCLUDE_FROM_ALL million/stand_in_edge.cpp)
set_target_properties(stand_in_edge PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(stand_in_edge PRIVATE mixcast_edge)
add_dependencies(benchmarks stand_in_edge)
