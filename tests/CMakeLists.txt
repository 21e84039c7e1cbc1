find_package(GTest REQUIRED)
include(GoogleTest)

# One program for each folder: tests/link/*.cpp becomes build/tests/link_tests.
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_test.cpp)
list(TRANSFORM sources REPLACE "/.*" "" OUTPUT_VARIABLE areas)
list(REMOVE_DUPLICATES areas)

# Only a guard against hangs. The sanitizers make a simulation many times slower.
set(timeout 300)
if(MIXCAST_SANITIZE)
  set(timeout 1200)
  set(prefix sanitized.)  # One ctest can then run the tests of both builds.
endif()
math(EXPR deadline "${timeout} - 10")

set(in_pool ${CMAKE_CURRENT_SOURCE_DIR}/ctest/in-pool)

add_custom_target(tests)
foreach(area IN LISTS areas)
  file(GLOB sources CONFIGURE_DEPENDS ${area}/*.cpp)
  add_executable(${area}_tests EXCLUDE_FROM_ALL ${sources})
  set_target_properties(${area}_tests PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} CROSSCOMPILING_EMULATOR ${in_pool})
  target_link_libraries(${area}_tests PRIVATE mixcast_lab mixcast_cli mixcast_ingest GTest::gmock_main)
  target_compile_definitions(${area}_tests PRIVATE
    MIXCAST_SOURCE_DIR="${PROJECT_SOURCE_DIR}" MIXCAST_BIN_DIR="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  gtest_discover_tests(${area}_tests TEST_PREFIX ${prefix}${area}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES TIMEOUT ${timeout})
  add_dependencies(tests ${area}_tests)
endforeach()

# Cheap stories that once passed by luck, with other luck.
if(NOT MIXCAST_SANITIZE)
  foreach(shuffle RANGE 1 3)
    add_test(NAME stories.shuffle_${shuffle} COMMAND stories_tests
      --gtest_filter=Start.Waiting*:Hostile.PoisonThatCannot*:Takers*/glutton:NarrowDownlink.Pauses*)
    set_tests_properties(stories.shuffle_${shuffle} PROPERTIES ENVIRONMENT SHUFFLE=${shuffle} TIMEOUT ${timeout})
    list(APPEND other_tests stories.shuffle_${shuffle})
  endforeach()
endif()

add_dependencies(system_tests mixcast mixcast-ingest)
add_executable(delay_line EXCLUDE_FROM_ALL product/delay_line.cpp)
add_executable(insider EXCLUDE_FROM_ALL product/insider.cpp)
add_executable(record_past EXCLUDE_FROM_ALL product/record_past.cpp)
set_target_properties(delay_line insider record_past PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(delay_line PRIVATE mixcast_platform)
target_link_libraries(insider PRIVATE mixcast_origin)
target_link_libraries(record_past PRIVATE mixcast_origin)
add_dependencies(tests delay_line insider record_past)
# Real processes, FFmpeg, Chromium and Prometheus.
file(GLOB scripts CONFIGURE_DEPENDS product/*_test.mjs)
if(MIXCAST_SANITIZE)
  list(FILTER scripts EXCLUDE REGEX /package_test)  # A package is made of the plain build.
endif()
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM name)
  string(REPLACE _test "" name product.${name})
  add_test(NAME ${prefix}${name} COMMAND ${in_pool} ${CMAKE_CURRENT_SOURCE_DIR}/product/run ${CMAKE_BINARY_DIR} ${script})
  set_tests_properties(${prefix}${name} PROPERTIES
    TIMEOUT ${timeout} ENVIRONMENT MIXCAST_DEADLINE_S=${deadline} SKIP_RETURN_CODE 77)
  list(APPEND other_tests ${prefix}${name})
  file(STRINGS ${script} opens_browser REGEX "/browser\\.mjs")
  if(opens_browser)
    list(APPEND browser_scripts ${name})
  endif()
endforeach()

add_subdirectory(ctest)
