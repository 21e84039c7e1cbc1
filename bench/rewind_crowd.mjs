// [LIVE=667] [CROWD=333] tests/product/run build bench/rewind_crowd.mjs
//
// Real clients watch a three-hour event of 600 kbit/s at one edge on loopback, nine in ten of them by HTTPS alone.
// Then a crowd rewinds at once, each to its own moment. Compare with CROWD=0.
import { readFileSync } from "node:fs";
import { join } from "node:path";

import { credentialFor } from "../tests/product/edges.mjs";
import { MIXCAST, Show, sleep } from "../tests/product/harness.mjs";
import { succeeds } from "../tests/product/pair.mjs";
import { recordPast } from "../tests/product/rewind.mjs";
import { rewindAtOnce } from "./rewinders.mjs";

const { LIVE = 667, CROWD = 333 } = process.env;
const [LENGTH_S, CROWD_MS] = [3 * 3600, 30_000];

await Show.of(async (show) => {
  await show.makeClip("clip.ts", 32);
  await succeeds(show.run("openssl", "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge -keyout key.pem -out chain.pem".split(" ")));
  const [loop, input, host] = ["-stream_loop -1 -i clip.ts -c copy -f mpegts", `udp://${show.origin}:5000`, show.newHost()];
  await recordPast(show, `${loop} -t ${LENGTH_S}`, LENGTH_S);
  await show.broadcast(...`--input ${input} --upload-kbps 1000000 --rewind-s 86400 --events origin.jsonl --no-port-mapping`.split(" "));
  show.ffmpeg(`-re ${loop} ${input}?pkt_size=1316`);
  const flags = `--upload-kbps 2000000 --shards 3 --listen ${host}:7800 --web ${host}:8443 --web-cert chain.pem --web-key key.pem`;
  await show.mixcast("edge", show.link, "--credential", await credentialFor(show, "edge"), ...flags.split(" ")).says(/serving viewers/);
  const audience = `--edge ${host}:8443 --count ${LIVE} --threads 8 --ramp-s 20 --duration-s 65 --no-udp 0.9 --summary summary.json --published origin.jsonl`;
  const homes = Array.from({ length: 100 }, () => `${show.newHost()}:0`);
  const clients = show.run(`${MIXCAST}-lab`, ["clients", show.link, ...audience.split(" "), "--listen", homes]);
  await sleep(30_000);
  console.log(`${CROWD} rewound, and got ${await rewindAtOnce(show, `https://${host}:8443/`, CROWD, CROWD_MS)} slices, of which playing takes ${(CROWD * CROWD_MS) / 2000}`);
  console.log(`the live clients exited with ${await clients.exited}: ${JSON.stringify(JSON.parse(readFileSync(join(show.folder, "summary.json"))))}`);
});
