// The servers keep and pass on a carried stream's segments whole, while the packager's server or one of them fails.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { CargoReader } from "../../web/carry/cargo.js";
import { Api } from "./api.mjs";
import { startViewer } from "./edges.mjs";
import { MIXCAST, Show, sleep, until } from "./harness.mjs";
import { hasPacked, makeLadderClip, pack, sha256, startNginx } from "./packager.mjs";
import { Pair, succeeds } from "./pair.mjs";
import { assertDurable, recordEvents } from "./promises.mjs";
import { serve } from "./sites.mjs";

const story = (name, tell) => test(name, () => Show.of(tell));

// What a carried stream holds of each segment, as "TRACK/NAME SHA-256".
function unpack(stream) {
  const parcels = new Map();
  for (const { notices, parts } of new CargoReader().push(stream)) {
    for (const notice of notices) if (!parcels.has(notice.sha256.slice(0, 16))) parcels.set(notice.sha256.slice(0, 16), { ...notice, bytes: new Uint8Array(notice.size) });
    for (const { id, offset, bytes } of parts) parcels.get(id)?.bytes.set(bytes, offset);
  }
  return [...parcels.values()].map(({ track, name, bytes }) => `v${track}/${name} ${sha256(bytes)}`);
}

const archived = (show) => new Set(["270p", "180p"].flatMap((rung) => unpack(execFileSync(MIXCAST, ["archive", "export", "--data", show.data, "--rung", rung], { maxBuffer: Infinity }))));

const packed = (show) =>
  ["v0", "v1"].flatMap((track) => readdirSync(join(show.folder, "hls/live", track)).filter((name) => name.endsWith(".ts")).map((name) => `${track}/${name} ${sha256(readFileSync(join(show.folder, "hls/live", track, name)))}`));

story("every carried segment is in the archive, though signatures expire and the packager's server fails for a while", async (show) => {
  await makeLadderClip(show, "show.mp4", 20);
  const server = { token: 1, isDown: false };
  const url = await serve(show, ({ url, headers }, answer) => {
    const [path, query] = url.split("?");
    if (server.isDown) return answer.destroy();
    if (path !== "/live/master.m3u8" && (query !== `t=${server.token}` || headers.cookie !== "guest=1")) return answer.writeHead(403).end();
    try {
      const file = readFileSync(join(show.folder, "hls", path));
      answer.setHeader("Set-Cookie", "guest=1; Path=/").end(path.endsWith("m3u8") ? file.toString().replace(/^[^#\n].*/gm, `$&?t=${server.token}`) : file);
    } catch {
      answer.writeHead(404).end();
    }
  });
  const record = recordEvents(show, "origin");
  const origin = await show.broadcast("--carry", `${url}live/master.m3u8`, "--events", record.path, "--no-port-mapping");
  const packager = pack(show, "-re -i show.mp4");
  await hasPacked(show, 3);
  ++server.token;
  await hasPacked(show, 4);
  server.isDown = true;
  await hasPacked(show, 7);
  server.isDown = false;
  await succeeds(packager);
  await origin.says(/has ended.*has stopped publishing/s);
  assert.equal((await new Api(show.control).ask("POST", "events/1/end")).status, 200);
  await succeeds(origin);
  assertDurable(show, record);
  const kept = archived(show);
  assert.deepEqual(packed(show).filter((segment) => !kept.has(segment)), []);
});

story("a packager that stalls, and then begins anew with the same names, is carried whole", async (show) => {
  await Promise.all([makeLadderClip(show, "one.mp4", 6), makeLadderClip(show, "two.mp4", 3, { picture: "testsrc" })]);
  const cdn = await startNginx(show);
  const origin = await show.broadcast("--carry", `${cdn.url}live/master.m3u8`, "--no-port-mapping");
  await succeeds(pack(show, "-re -i one.mp4", { seconds: 1, listed: 3, flags: "temp_file+omit_endlist" }));
  const first = packed(show);
  await origin.says(/has stopped growing/);
  await succeeds(pack(show, "-re -i two.mp4", { seconds: 1, listed: 3 }));
  await origin.says(/has begun anew.*has ended.*has stopped publishing/s);
  await show.endEvent();
  await succeeds(origin);
  const kept = archived(show);
  assert.deepEqual([...first, ...packed(show)].filter((segment) => !kept.has(segment)), []);
  assert.doesNotMatch(origin.out + origin.err, /mixcast watch|\.mp4/);
  for (const target of [["--out", "gray.mp4"], ["--site", "gray"]]) {
    const attempt = show.mixcast("archive", "export", "--data", show.data, ...target);
    assert.deepEqual([await attempt.exited, /was carried/.test(attempt.err), existsSync(join(show.folder, "gray.mp4"))], [1, true, false]);
  }
});

story("a standby goes on carrying when the primary is killed, and the End finds nothing missing", async (show) => {
  await makeLadderClip(show, "show.mp4", 8);
  pack(show, "-re -stream_loop -1 -i show.mp4");
  const [cdn, pair] = [await startNginx(show), new Pair(show)];
  pair.startEtcd();
  pair.input = () => ["--carry", `${cdn.url}live/master.m3u8`];
  for (const index of [0, 1]) await pair.start(index, "--no-port-mapping");
  const viewer = startViewer(show, "viewer", "--rung", "270p");
  const wholeSegments = () => unpack(readFileSync(viewer.output)).filter(Set.prototype.has, new Set(packed(show))).length;
  await until("the viewer has two segments", () => wholeSegments() >= 2);
  const [primary] = await pair.settled();
  await primary.stop("SIGKILL");
  const before = wholeSegments();
  await until("it has four more", () => wholeSegments() >= before + 4);
  await pair.start(primary.index, "--no-port-mapping");
  const api = new Api((await pair.settled())[0].control);
  await until("End is 200", () => api.ok("POST", "events/1/end"));
});

// The primary's segments come that much later than the standby's.
async function killLatePrimary(show, lateMs) {
  show.atEventEnd = [];
  await makeLadderClip(show, "show.mp4", 30);
  const [pair, late] = [new Pair(show), new Set()];
  const site = (host) =>
    serve(show, ({ url }, answer) => {
      try {
        const file = readFileSync(join(show.folder, "hls", url));
        setTimeout(() => answer.end(file), late.has(host) && url.endsWith(".ts") ? lateMs : 0);
      } catch {
        answer.writeHead(404).end();
      }
    });
  const urls = new Map(await Promise.all(pair.hosts.map(async (host) => [host, await site(host)])));
  pair.startEtcd();
  pair.input = (host) => ["--carry", `${urls.get(host)}live/master.m3u8`];
  for (const index of [0, 1]) await pair.start(index, "--no-port-mapping");
  const packager = pack(show, "-re -i show.mp4");
  const [primary, standby] = await pair.settled();
  late.add(pair.hosts[primary.index]);
  await hasPacked(show, packed(show).length / 2 + 2);
  await sleep(1000);
  await primary.stop("SIGKILL");
  await hasPacked(show, packed(show).length / 2 + 3);
  await packager.stop();
  await pair.start(primary.index, "--no-port-mapping");
  show.data = join(show.folder, `data${standby.index}`);
  return new Api(standby.control);
}

story("the archive has each carried segment whole, though the standby had fetched it before the primary", async (show) => {
  const api = await killLatePrimary(show, 400);
  await until("End is 200", () => api.ok("POST", "events/1/end"));
  const [kept, all] = [archived(show), packed(show)];
  const last = Math.max(...all.map((segment) => Number(segment.match(/(\d+)\.ts/)[1])));
  assert.deepEqual(all.filter((segment) => !kept.has(segment) && Number(segment.match(/(\d+)\.ts/)[1]) < last - 1), []);
});
