# A folder of its own, since ctest reads a folder's included files before that folder's tests.
configure_file(schedule.cmake schedule.cmake @ONLY)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/schedule.cmake)
