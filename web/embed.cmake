# Run at every build, in a folder of its own: fetches the pinned npm libraries unless they are there, then
# writes assets.cpp, which has the assembler include each file. Without npm the rest of mixcast still builds.
set(web ${CMAKE_CURRENT_LIST_DIR})
set(modules ${CMAKE_CURRENT_BINARY_DIR}/node_modules)

execute_process(COMMAND ${web}/../tools/npm-install ${web} ${CMAKE_CURRENT_BINARY_DIR} RESULT_VARIABLE failed)
if(failed)
  message(WARNING "npm could not fetch the pages' libraries: no video in the player page and no charts, "
                  "until a later build can. VLC, mpv and everything else will work.")
endif()

function(embed name path)
  if(NOT EXISTS ${path})
    return()
  endif()
  string(MAKE_C_IDENTIFIER mixcast_${name} symbol)
  file(SIZE ${path} size)
  file(SHA256 ${path} hash)  # So that a changed file changes the source, for ninja and ccache.
  string(APPEND blobs "// ${hash}\nextern \"C\" const char ${symbol}[];\n"
         "asm(R\"(.pushsection .rodata.web,\"a\"; ${symbol}: .incbin \"${path}\"; .popsection)\");\n")
  string(APPEND rows "      {\"${name}\", {${symbol}, ${size}}},\n")
  set(blobs "${blobs}" PARENT_SCOPE)
  set(rows "${rows}" PARENT_SCOPE)
endfunction()

file(GLOB pages RELATIVE ${web} ${web}/*.html ${web}/*.css ${web}/*.js ${web}/player/* ${web}/*.svg)
foreach(name IN LISTS pages)
  embed(${name} ${web}/${name})
endforeach()
embed(mpegts.js ${modules}/mpegts.js/dist/mpegts.js)
embed(uplot.js ${modules}/uplot/dist/uPlot.iife.min.js)
embed(uplot.css ${modules}/uplot/dist/uPlot.min.css)

# The watch page, as a folder for any web host. We serve it compressed.
set(page ${CMAKE_CURRENT_BINARY_DIR}/../watch-page)
file(MAKE_DIRECTORY ${page}/player ${CMAKE_CURRENT_BINARY_DIR}/player)
file(GLOB page_files ${web}/*.css ${web}/*.js ${web}/player/* ${web}/*.svg ${web}/index.html
     ${modules}/mpegts.js/dist/mpegts.js
     ${web}/../build-wasm/viewer.wasm ${web}/../build-wasm/worker.js ${web}/../build-wasm/index.js)
list(FILTER page_files EXCLUDE REGEX "/(charts|control|preview|watch)\\.js$")
if(EXISTS ${web}/../build-wasm/index.js)
  list(REMOVE_ITEM page_files ${web}/index.js)
endif()
foreach(path IN LISTS page_files)
  string(REGEX MATCH "(player/)?[^/]+$" name ${path})
  if(${path} IS_NEWER_THAN ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz)
    file(COPY_FILE ${path} ${page}/${name})
    execute_process(COMMAND gzip -9nc ${path} OUTPUT_FILE ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz)
  endif()
  embed(${name}.gz ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz)
endforeach()

file(CONFIGURE OUTPUT assets.cpp @ONLY CONTENT [[
#include "platform/http/assets.h"

@blobs@
std::span<const mixcast::http::Asset> mixcast::http::assets() {
  static constexpr Asset kAssets[] = {
@rows@  };
  return kAssets;
}
]])
