// [VIEWERS=100,150,...] [ONLY=regex] [MEDIAMTX=path] tests/product/run build bench/rivals/per_core.mjs
//
// How many viewers does MediaMTX serve on one core, at 2.5 Mbit/s? As in bench/edge_bench.cpp, a viewer is served if it gets
// 90% of the video in ten seconds. The server has the first core that this script may use, and the clients have the others.
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";

import { Show, sleep, until } from "../../tests/product/harness.mjs";
import { Internet, isolate } from "../../tests/product/internet.mjs";
import { succeeds } from "../../tests/product/pair.mjs";
import { cpuSeconds } from "../figures.mjs";
import { GROUP, GROUPS } from "./light_viewers.mjs";

const { VIEWERS = "50,100,150,200,300,400", ONLY = "", MEDIAMTX = "mediamtx" } = process.env;
const [SETTLE_MS, MEASURED_S] = [3000, 10];
isolate();

const allowed = BigInt(`0x${execFileSync("taskset", ["-p", process.pid]).toString().split(": ")[1].trim()}`);
const serversCore = allowed & -allowed;
execFileSync("taskset", ["-ap", (allowed - serversCore).toString(16), process.pid]);

/** @type {(show: Show, isHls: boolean) => Promise<number>} Resolves to its process id. */
async function startServer(show, isHls) {
  await succeeds(show.run("openssl", "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=server -keyout server.key -out server.crt".split(" ")));
  await show.makeClip("clip.flv", 10, 30, "-s 1280x720 -tune zerolatency -b:v 2400k -maxrate 2400k -bufsize 2400k");
  const settings = { rtsp: false, srt: false, webrtc: !isHls, hls: isHls, hlsAlwaysRemux: true, hlsEncryption: true, paths: { live: {} } };
  writeFileSync(join(show.folder, "mediamtx.yml"), JSON.stringify(settings));
  const server = show.run("taskset", [serversCore.toString(16), MEDIAMTX]);
  await until("MediaMTX listens", () => server.out.includes("[RTMP]"));
  show.ffmpeg(`-re -stream_loop -1 -i clip.flv -c copy -f flv rtmp://${Internet.OWN_IP}:1935/live`);
  await sleep(SETTLE_MS);
  return server.child.pid;
}

for (const [system, startGroup] of Object.entries(GROUPS).filter(([name]) => name.match(ONLY))) {
  await Show.of(async (show) => {
    new Internet(show, { roundTripMs: 0, loss: 0 }); // WebRTC wants an address that is not loopback's.
    const pid = await startServer(show, system.includes("hls"));
    const groups = [];
    const take = async () => ({ at: Date.now() / 1000, cpu: cpuSeconds(pid), got: (await Promise.all(groups.map((seconds) => seconds()))).flat() });
    for (const viewers of VIEWERS.split(",").map(Number)) {
      while (groups.length * GROUP < viewers) groups.push(await startGroup(show, Internet.OWN_IP));
      await sleep(SETTLE_MS);
      const before = await take();
      await sleep(MEASURED_S * 1000);
      const { at, cpu, got } = await take();
      const served = got.filter((seconds, i) => seconds - before.got[i] >= 0.9 * (at - before.at)).length;
      console.log(JSON.stringify({ system, viewers: got.length, served, cores: Number(((cpu - before.cpu) / (at - before.at)).toFixed(2)) }));
      if (served < 0.9 * got.length) break;
    }
  });
}
