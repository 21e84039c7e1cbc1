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

file(GLOB pages RELATIVE ${web} ${web}/*.html ${web}/*.css ${web}/*.js ${web}/player/* ${web}/*.svg
     ${web}/openapi.json)
foreach(name IN LISTS pages)
  embed(${name} ${web}/${name})
endforeach()
embed(mpegts.js ${modules}/mpegts.js/dist/mpegts.js)
embed(hls.js ${modules}/hls.js/dist/hls.min.js)
embed(uplot.js ${modules}/uplot/dist/uPlot.iife.min.js)
embed(uplot.css ${modules}/uplot/dist/uPlot.min.css)

# The watch page, as a folder for any web host. We serve it compressed.
get_filename_component(page ${CMAKE_CURRENT_BINARY_DIR}/../watch-page ABSOLUTE)
file(MAKE_DIRECTORY ${page}/player ${CMAKE_CURRENT_BINARY_DIR}/player)
# index.html has its own script and styles inside. The modules beside it are for scripts that run a Peer by themselves.
set(built ${web}/../build-wasm)
embed(caption_decoder.js ${built}/caption_decoder.js)
file(GLOB page_files ${built}/index.html ${built}/carry.html ${built}/software_verifier.js ${built}/viewer.wasm ${built}/worker.js
     ${built}/rules_script.js ${built}/caption_decoder.js ${built}/rewind.js ${built}/part-* ${modules}/mpegts.js/dist/mpegts.js
     ${web}/peer.js ${web}/rtp_track.js ${web}/safety_net.js ${web}/viewer_code.js
     ${web}/style.css ${web}/player/bytes.js ${web}/player/segments.js)
file(GLOB_RECURSE stale ${page}/*)
foreach(path IN LISTS page_files)
  string(REGEX MATCH "(player/)?[^/]+$" name ${path})
  list(REMOVE_ITEM stale ${page}/${name})
  if(${path} IS_NEWER_THAN ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz OR NOT EXISTS ${page}/${name})
    file(COPY_FILE ${path} ${page}/${name})
    execute_process(COMMAND gzip -9nc ${path} OUTPUT_FILE ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz)
  endif()
  embed(${name}.gz ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz)
endforeach()
foreach(path IN LISTS stale)
  file(REMOVE ${path})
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
