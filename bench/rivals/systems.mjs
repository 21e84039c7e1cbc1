// Each system starts its servers in one home, and says where the encoder sends and where viewers go.
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

import { startEdge } from "../../tests/product/edges.mjs";
import { until } from "../../tests/product/harness.mjs";

/**
 * @typedef {import("../../tests/product/harness.mjs").Show} Show
 * @typedef {{ip: string, enter: string[]}} Home
 * @typedef {(show: Show, server: Home) => Promise<{rtmp: string, page: string}>} System
 */

const HERE = fileURLToPath(new URL(".", import.meta.url));
const { MEDIAMTX = "mediamtx", MIXCAST_BUILD } = process.env;
const INSTALLED = `${MIXCAST_BUILD}/rivals`;

/** Call before isolate(), after which the registry is out of reach. */
export const installRivals = () => execFileSync(join(HERE, "../../tools/npm-install"), [HERE, INSTALLED], { stdio: "inherit" });

/** @type {System} */
async function mixcast(show, { ip, enter }) {
  Object.assign(show, { enter, origin: ip, newHost: () => ip });
  const origin = await show.broadcast("--input", `rtmp://${ip}:1935`, "--upload-kbps", 100_000, "--no-port-mapping");
  const edge = await startEdge(show, "one");
  return { rtmp: `${await origin.printed("OBS server")}/${await origin.printed("OBS stream key")}`, page: edge.url + new URL(show.page).hash };
}

/** @type {(port: number, settings: object) => System} Viewers use MediaMTX's own page on that port. */
const mediamtx = (port, settings) => async (show, { ip, enter }) => {
  writeFileSync(join(show.folder, "mediamtx.yml"), JSON.stringify({ rtsp: false, srt: false, paths: { live: {} }, ...settings }));
  const server = show.run("env", [...enter, MEDIAMTX]);
  await until("MediaMTX listens", () => server.out.includes("[RTMP]"));
  return { rtmp: `rtmp://${ip}:1935/live`, page: `http://${ip}:${port}/live/` };
};

/** @type {(segments: number) => System} The loader plays as far behind live as the playlist reaches, since that saves the most. */
const p2pMediaLoader = (segments) => async (show, server) => {
  const hls = await mediamtx(8888, { hlsAlwaysRemux: true, hlsVariant: "mpegts", hlsSegmentCount: segments })(show, server);
  show.run("env", [...server.enter, "node", join(HERE, "p2p_site.mjs"), join(INSTALLED, "node_modules"), server.ip, `${hls.page}index.m3u8`]);
  return { rtmp: hls.rtmp, page: `http://${server.ip}:8080/` };
};

/** @type {Record<string, System>} */
export const SYSTEMS = {
  mixcast,
  "mediamtx-webrtc": mediamtx(8889, { hls: false }),
  "mediamtx-ll-hls": mediamtx(8888, { hlsAlwaysRemux: true, hlsVariant: "lowLatency" }),
  "p2p-media-loader-5s": p2pMediaLoader(5),
  "p2p-media-loader-10s": p2pMediaLoader(10),
  "p2p-media-loader-30s": p2pMediaLoader(30),
};
