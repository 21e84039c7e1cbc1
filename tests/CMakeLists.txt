find_package(GTest REQUIRED)
include(GoogleTest)

# One program for each folder: tests/link/*.cpp becomes build/tests/link_tests.
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_test.cpp)
list(TRANSFORM sources REPLACE "/.*" "" OUTPUT_VARIABLE areas)
list(REMOVE_DUPLICATES areas)

add_custom_target(tests)
foreach(area IN LISTS areas)
  file(GLOB sources CONFIGURE_DEPENDS ${area}/*.cpp)
  add_executable(${area}_tests EXCLUDE_FROM_ALL ${sources})
  set_target_properties(${area}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${area}_tests PRIVATE mixcast_lab mixcast_host GTest::gmock_main)
  target_compile_definitions(${area}_tests PRIVATE
    MIXCAST_SOURCE_DIR="${PROJECT_SOURCE_DIR}" MIXCAST_BIN_DIR="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  gtest_discover_tests(${area}_tests TEST_PREFIX ${area}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES TIMEOUT 300)
  add_dependencies(tests ${area}_tests)
endforeach()

add_dependencies(end_to_end_tests mixcast)
