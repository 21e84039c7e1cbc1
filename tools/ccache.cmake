# Compiles through ccache. Paths are made relative, so that every checkout finds what another has compiled.
get_filename_component(checkout ${CMAKE_CURRENT_LIST_DIR}/.. ABSOLUTE)
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${checkout} CCACHE_NOHASHDIR=1 ccache
  CACHE STRING "What starts the compiler; empty compiles without ccache")
