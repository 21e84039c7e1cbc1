# Writes index.html with its script, rules, styles and icon inside, so that a joiner needs one file before the video.
# Run in the build's folder, after index.js has been bundled there.
set(web ${CMAKE_CURRENT_LIST_DIR}/..)
file(READ ${web}/index.html page)
file(READ index.js script)

set(link "<link rel=\"stylesheet\" href=\"([^\"]+)\">\n")
string(REGEX MATCHALL "${link}" sheets "${page}")
list(TRANSFORM sheets REPLACE "${link}" "${web}/\\1")
string(REGEX REPLACE "${link}" "" page "${page}")
execute_process(COMMAND cat ${sheets} COMMAND node_modules/.bin/esbuild --loader=css --minify --charset=utf8
  OUTPUT_VARIABLE style COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND base64 -w0 ${web}/icon.svg OUTPUT_VARIABLE icon COMMAND_ERROR_IS_FATAL ANY)
string(REPLACE "icon.svg" "data:image/svg+xml;base64,${icon}" page "${page}")

execute_process(COMMAND node_modules/.bin/esbuild ${web}/preconnect.js --minify --format=iife
  OUTPUT_VARIABLE preconnect COMMAND_ERROR_IS_FATAL ANY)

# The server's policy must allow inline scripts. This one narrows that to the page's own, for all that follows it.
string(SHA256 hash "${script}")
string(TOUPPER ${hash} hash)
execute_process(COMMAND printf ${hash} COMMAND basenc --base16 -d COMMAND base64 -w0
  OUTPUT_VARIABLE hash COMMAND_ERROR_IS_FATAL ANY)
string(REPLACE "<script src=\"index.js\" type=\"module\"></script>"
  "<script>${preconnect}</script>
<meta http-equiv=\"Content-Security-Policy\" content=\"script-src 'self' 'wasm-unsafe-eval' 'sha256-${hash}'; worker-src 'self' blob:\">
<style>${style}</style>" page "${page}")
# The first round trip brings all that can be shown, and the second the script. That asks for the video at once, while
# its rules are still on their way.
execute_process(COMMAND base64 -w0 rules.wasm OUTPUT_VARIABLE rules COMMAND_ERROR_IS_FATAL ANY)
string(REPLACE "</html>" "<script type=\"module\" async>${script}</script>
<script id=\"rules\" type=\"text/plain\">${rules}</script>\n</html>" page "${page}")
file(WRITE index.html "${page}")

# The hidden frame of mixcast-loader.
file(READ carry.js script)
file(WRITE carry.html "<!doctype html>\n<meta charset=\"utf-8\">\n<title>mixcast</title>
<script id=\"rules\" type=\"text/plain\">${rules}</script>\n<script type=\"module\">${script}</script>\n")
