# What runs in the watch page's worker: the viewer as WebAssembly, and the script around it. It is a project
# of its own, for another compiler. `make` builds it into build-wasm/, where every native build finds it.
cmake_minimum_required(VERSION 3.25)
set(CMAKE_SYSTEM_NAME Generic)
set(CMAKE_CXX_COMPILER clang++-19)
set(CMAKE_CXX_COMPILER_TARGET wasm32-wasi)
set(CMAKE_TRY_COMPILE_TARGET_TYPE STATIC_LIBRARY)
project(mixcast_peer LANGUAGES CXX)

get_filename_component(root ${PROJECT_SOURCE_DIR}/../.. ABSOLUTE)
include(${root}/tools/ccache.cmake)
set(patterns base media protocol viewer/wasm)
list(TRANSFORM patterns REPLACE "(.+)" "${root}/src/\\1/*.cpp")
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${patterns})
# A browser brings its own DTLS and SCTP.
list(FILTER sources EXCLUDE REGEX "/src/(protocol/webrtc/|base/crypto/gcm)")
set(page_sources ${sources})
set(of_page "/src/(protocol/delivery|viewer/wasm/page)/")
list(FILTER page_sources INCLUDE REGEX ${of_page})
list(FILTER sources EXCLUDE REGEX ${of_page})
set(others protocol/webrtc/endpoint protocol/webrtc/switchboard
  viewer/player/feed viewer/player/progress viewer/player/showing)
list(TRANSFORM others REPLACE "(.+)" "${root}/src/\\1.cpp")
add_executable(viewer.wasm ${sources} ${others})

# The system's LEMON is configured for threads.
file(CONFIGURE OUTPUT include/lemon/config.h CONTENT "#define LEMON_HAVE_LONG_LONG 1\n")
include_directories(${root}/src ${PROJECT_BINARY_DIR}/include)
add_compile_definitions(FMT_HEADER_ONLY LEMON_ONLY_TEMPLATES)
# Of the host's headers they take only what WASI lacks: the libraries'.
set(options -std=c++20 -fno-exceptions -nostdlibinc "SHELL:-isystem /usr/include/wasm32-wasi/c++/v1"
  "SHELL:-isystem /usr/include/wasm32-wasi" "SHELL:-idirafter /usr/include")
target_compile_options(viewer.wasm PRIVATE ${options} -O2 -msimd128 -mbulk-memory)
# What libsodium and Nettle would provide is imported, from libraries.js.
target_link_options(viewer.wasm PRIVATE -mexec-model=reactor
  LINKER:--allow-undefined-file=${PROJECT_SOURCE_DIR}/imports.txt,--strip-all,--stack-first,-z,stack-size=1048576)

set_property(TARGET viewer.wasm PROPERTY LINK_DEPENDS ${PROJECT_SOURCE_DIR}/imports.txt)

# The page's rules. Every joiner waits for them, so only their size counts. A browser without WebAssembly gets
# them translated into a script.
add_executable(linked_rules ${page_sources})
target_compile_options(linked_rules PRIVATE ${options} -Oz -flto -fno-rtti -fno-c++-static-destructors)
target_link_options(linked_rules PRIVATE -flto -mexec-model=reactor LINKER:--stack-first,-z,stack-size=16384)
add_custom_command(OUTPUT rules.wasm rules_script.js DEPENDS linked_rules worker
  COMMAND wasm-opt -Oz --converge --strip-debug --strip-producers $<TARGET_FILE:linked_rules> -o rules.wasm
  COMMAND wasm2js -O --emscripten rules.wasm -o translated.js
  COMMAND echo "export default instantiate" >> translated.js
  COMMAND node_modules/.bin/esbuild translated.js --minify --format=esm --log-level=error --outfile=rules_script.js)

file(GLOB scripts CONFIGURE_DEPENDS *.js ../time.js package*.json)
add_custom_command(OUTPUT worker.js DEPENDS ${scripts}
  COMMAND ${root}/tools/npm-install ${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR}
  COMMAND NODE_PATH=node_modules node_modules/.bin/esbuild ${PROJECT_SOURCE_DIR}/worker.js --bundle --minify
          --format=esm --charset=utf8 --log-level=warning --outfile=worker.js)
add_custom_target(worker ALL DEPENDS worker.js)

# Both again in parts, for narrow downlinks (../viewer_code.js).
add_custom_command(OUTPUT part-00-viewer.wasm DEPENDS viewer.wasm worker ${PROJECT_BINARY_DIR}/worker.js
  COMMAND split -d -n 8 --additional-suffix=-worker.js worker.js part-
  COMMAND split -d -n 16 --additional-suffix=-viewer.wasm viewer.wasm part-)
add_custom_target(parts ALL DEPENDS part-00-viewer.wasm)

# The page as one file. One by one, its modules take a joiner six round trips.
set(bundle NODE_PATH=node_modules node_modules/.bin/esbuild --bundle --minify --format=esm --charset=utf8 --log-level=warning)
file(GLOB parts CONFIGURE_DEPENDS ../*.js ../*.css ../*.svg ../index.html ../player/* ../carry/* ../rewind/* ../stream/*)
add_custom_command(OUTPUT index.html carry.html software_verifier.js caption_decoder.js rewind.js DEPENDS ${parts} ${scripts} rules.wasm inline_page.cmake
  COMMAND ${bundle} ${PROJECT_SOURCE_DIR}/../index.js --outfile=index.js
  COMMAND ${bundle} ${PROJECT_SOURCE_DIR}/../carry/index.js --outfile=carry.js
  COMMAND ${bundle} ${PROJECT_SOURCE_DIR}/software_verifier.js --outfile=software_verifier.js
  COMMAND ${bundle} ${PROJECT_SOURCE_DIR}/caption_decoder.js --outfile=caption_decoder.js
  COMMAND ${bundle} ${PROJECT_SOURCE_DIR}/../rewind/index.js --outfile=rewind.js
  COMMAND ${CMAKE_COMMAND} -P ${PROJECT_SOURCE_DIR}/inline_page.cmake)
add_custom_target(page ALL DEPENDS ${PROJECT_BINARY_DIR}/index.html)
add_dependencies(page worker)
