// tools/npm-install bench/rivals build/rivals # Once. The script below has no network.
// [FANS=20] [ONLY=regex] [KBPS=2000] [SHARDS=1] [EDGE_KBPS=100000] tests/product/run build bench/rivals/carried.mjs
//
// One site's HLS plays in hls.js in real Chromiums: from its CDN alone, with mixcast-loader, and with p2p-media-loader.
// Each playlist's players keep the same delay. Prints one JSON line for each, with all that the CDN and the servers sent.
import { execFileSync } from "node:child_process";
import { join } from "node:path";

import { launchChromium } from "../../tests/product/browser.mjs";
import { credentialFor } from "../../tests/product/edges.mjs";
import { Show, sleep } from "../../tests/product/harness.mjs";
import { Internet, isolate } from "../../tests/product/internet.mjs";
import { buildSite, Fan, PLAYERS } from "../../tests/product/own_player.mjs";
import { hasPacked, makeLadderClip, pack, startNginx } from "../../tests/product/packager.mjs";
import { installRivals } from "./systems.mjs";

const { FANS = 20, ONLY = "", KBPS = 2000, SHARDS = 1, EDGE_KBPS = 100_000, SECONDS_WATCHED = 60, MIXCAST_BUILD } = process.env;
const MODULES = join(MIXCAST_BUILD, "rivals/node_modules");
const LINKS = { roundTripMs: 80, loss: 0.002 };
const DOWNLINK_KBPS = 20_000;
const UPLINKS_KBPS = [20_000, 8000, 1500, 8000];
const SETTLE_MS = 25_000;
// Each player is as far behind the newest segment's end as its playlist reaches, less one segment but at least three.
const PLAYLISTS = { "6s": { seconds: 2, listed: 3, delayS: 6 }, "10s": { seconds: 2, listed: 5, delayS: 8 }, "30s": { seconds: 6, listed: 5, delayS: 24 } };
installRivals();
isolate();
const { default: Tracker } = await import(join(MODULES, "bittorrent-tracker/server.js"));

/** @type {(Player: string, config: object, libraries?: string[]) => object} */
const plainPlayer = (Player, config, libraries = []) => ({
  libraries: [...PLAYERS["hls.js"].libraries, ...libraries],
  script: (delayS) => `
    const hls = new (${Player})({ ...${JSON.stringify(config)}, liveSyncDuration: ${delayS} });
    hls.on(Hls.Events.FRAG_LOADED, () => seen.segments.push({}));
    hls.loadSource("https://cdn/master.m3u8");
    hls.attachMedia(video);
    window.mixcast = {};
    window.choose = (height) => (hls.loadLevel = hls.levels.findIndex((level) => level.height === height));`,
});
const core = { announceTrackers: [`ws://${Internet.OWN_IP}:8000`], rtcConfig: { iceServers: [] } };
PLAYERS.cdn = plainPlayer("Hls", {});
PLAYERS.rival = plainPlayer("p2pml.hlsjs.HlsJsP2PEngine.injectMixin(Hls)", { p2p: { core } }, [join(MODULES, "p2p-media-loader-hlsjs/dist/p2p-media-loader-hlsjs.iife.min.js")]);
const SYSTEMS = { cdn: "cdn", mixcast: "hls.js", "p2p-media-loader": "rival" };

/** @type {(show: Show, master: string, ip: string) => Promise<void>} A lone origin with room would feed so few viewers itself, so there is an edge. */
async function carry(show, master, ip) {
  await show.broadcast("--carry", master, "--upload-kbps", 100_000, "--no-port-mapping");
  const addresses = ["--listen", `${ip}:7800`, "--web", `${ip}:8080`, "--metrics", "127.0.0.1:9100"];
  show.mixcast("edge", show.link, "--credential", await credentialFor(show, "one"), "--upload-kbps", EDGE_KBPS, "--shards", SHARDS, ...addresses);
  show.page = `http://${ip}:8080/${new URL(show.page).hash}`;
}

/** @type {(server: {enter: string[]}) => {udp: number, streams: number, lanes: number}} */
function edgeCounts({ enter }) {
  const text = execFileSync("env", [...enter, "curl", "-s", "--noproxy", "*", "http://127.0.0.1:9100/metrics"]).toString();
  const [udp, streams, lanes] = ["sent_bytes_total", "http_stream_bytes_total", "lanes"].map((name) => Number(text.match(new RegExp(`^mixcast_edge_${name}(?:{.*})? (.+)`, "m"))[1]));
  return { udp, streams, lanes };
}

/** @type {(show: Show, system: string, playlist: {seconds: number, listed: number, delayS: number}) => Promise<object>} */
async function measure(show, system, { seconds, listed, delayS }) {
  const internet = new Internet(show, LINKS);
  const server = await internet.home({ nat: "none" });
  Object.assign(show, { enter: server.enter, origin: server.ip, newHost: () => server.ip, page: "" });
  // Padding makes the bitrate, so that many browsers can decode it on one machine.
  await makeLadderClip(show, "show.ts", 12, { options: `-x264-params:v:0 nal-hrd=cbr -b:v:0 ${KBPS}k -maxrate:v:0 ${KBPS}k -bufsize:v:0 ${KBPS}k` });
  pack(show, "-re -stream_loop -1 -i show.ts", { seconds, listed });
  const master = `${(await startNginx(show)).url}live/master.m3u8`;
  if (system === "mixcast") await carry(show, master, server.ip);
  show.newHost = () => Internet.OWN_IP;
  const tracker = new Tracker({ udp: false, http: false, ws: true, stats: false });
  tracker.listen(8000, Internet.OWN_IP);
  show.atEnd(() => tracker.close());
  const [site] = await Promise.all([buildSite(show, master, { delayS, reserve: null }), hasPacked(show, listed + 1)]);

  const args = [`--unsafely-treat-insecure-origin-as-secure=${new URL(site).origin},http://${server.ip}:8080`, "--disable-features=WebRtcHideLocalIpsWithMdns"];
  const fans = [];
  while (fans.length < FANS) {
    const home = await internet.home({ nat: "none", uplinkKbps: UPLINKS_KBPS[fans.length % UPLINKS_KBPS.length] });
    home.setDownlink(DOWNLINK_KBPS);
    fans.push(await Fan.at(await launchChromium(show, home, { args }), site, SYSTEMS[system]));
    await fans.at(-1).page.evaluate(() => window.choose(270));
  }
  await sleep(SETTLE_MS);

  const count = async () => {
    const looks = await Promise.all(fans.map((fan) => fan.look()));
    const sum = (name) => looks.reduce((total, look) => total + (look[name] ?? 0), 0);
    return { at: Date.now(), sent: server.sentBytes(), stalls: sum("stalls"), cdnBytes: sum("cdnBytes"), meshBytes: sum("meshBytes"), ...(system === "mixcast" && edgeCounts(server)) };
  };
  const before = await count();
  await sleep(SECONDS_WATCHED * 1000);
  const after = await count();
  const kbps = (name) => Math.round((8 * (after[name] - before[name])) / (after.at - before.at) / fans.length);
  const account = { from_cdn_kbps: kbps("cdnBytes"), from_mesh_kbps: kbps("meshBytes"), edge_udp_kbps: kbps("udp"), edge_http_kbps: kbps("streams"), edge_lanes: [before.lanes, after.lanes] };
  return { server_kbps_per_viewer: kbps("sent"), stalls: after.stalls - before.stalls, ...(system === "mixcast" && account) };
}

for (const [name, playlist] of Object.entries(PLAYLISTS)) {
  for (const system of Object.keys(SYSTEMS).filter((each) => `${each}-${name}`.match(ONLY))) {
    console.log(JSON.stringify({ system, playlist: name, viewers: Number(FANS), ...(await Show.of((show) => measure(show, system, playlist))) }));
  }
}
