add_custom_target(mixcast_embed COMMAND ${CMAKE_COMMAND} -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake
  BYPRODUCTS assets.cpp COMMENT "Embedding web/")
add_library(mixcast_web STATIC ${CMAKE_CURRENT_BINARY_DIR}/assets.cpp)
