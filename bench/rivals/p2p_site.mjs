// p2p_site.mjs MODULES HOST PLAYLIST: serves a page with hls.js and p2p-media-loader on port 8080, and its tracker on port 8000.
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { gzipSync } from "node:zlib";

const [modules, host, playlist] = process.argv.slice(2);
const { default: Tracker } = await import(`${modules}/bittorrent-tracker/server.js`);

const scripts = ["hls.js/dist/hls.light.min.js", "p2p-media-loader-hlsjs/dist/p2p-media-loader-hlsjs.iife.min.js"];
const core = { announceTrackers: [`ws://${host}:8000`], rtcConfig: { iceServers: [] } };
// The scripts are inline and compressed, so that the page costs one request.
const page = gzipSync(`<!doctype html><meta charset="utf-8"><video muted autoplay playsinline></video>
  ${scripts.map((path) => `<script>${readFileSync(`${modules}/${path}`)}\n</script>`).join("")}
  <script>
    const player = new (p2pml.hlsjs.HlsJsP2PEngine.injectMixin(Hls))({ p2p: { core: ${JSON.stringify(core)} } });
    player.attachMedia(document.querySelector("video"));
    player.loadSource("${playlist}");
  </script>`);

new Tracker({ udp: false, http: false, ws: true, stats: false }).listen(8000, host);
createServer((_, answer) => answer.writeHead(200, { "Content-Type": "text/html", "Content-Encoding": "gzip" }).end(page)).listen(8080, host);
