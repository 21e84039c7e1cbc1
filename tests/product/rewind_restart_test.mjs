// What a restart does to the past.
import assert from "node:assert/strict";
import { test } from "node:test";

import { startEdge } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

const pastAt = (show, site) => `${site}${show.link.split("/").at(-1)}/past/`;

async function headAt(folder, query = "") {
  const answer = await fetch(`${folder}head${query}`);
  const file = Buffer.from(await answer.arrayBuffer());
  return answer.ok ? JSON.parse(file.subarray(4, 4 + file.readUInt32LE(0))) : {};
}

test("an edge keeps the replay when a standby starts after the End", () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    const pair = new Pair(show);
    pair.startEtcd();
    await show.makeClip("clip.ts", 60);
    const start = (index) => pair.start(index, "--upload-kbps", 50_000, "--rewind-s", 3600, "--no-port-mapping");
    for (const index of [0, 1]) await start(index);
    const encoder = show.ffmpeg(`-re -i clip.ts ${pair.hosts.map((host) => `-c copy -f mpegts udp://${host}:5000?pkt_size=1316`).join(" ")}`);
    show.key = "key";
    const folder = pastAt(show, (await startEdge(show, "edge")).url);
    await until("there is a past", async () => (await headAt(folder)).event);
    await encoder.stop();
    await show.endEvent();
    const own = pair.hosts.map((host) => pastAt(show, `http://${host}:7700/`));
    for (const each of [folder, ...own]) await until("there is a replay", async () => (await headAt(each)).ended);

    await pair.servers[1].stop();
    await start(1);
    await until("the standby waits for the next event", async () => (await headAt(own[1])).event === "");
    for (let turn = 0; turn < 16; ++turn, await sleep(500)) assert.equal((await headAt(folder)).ended, true);
  }));

for (const isPair of [false, true]) {
  test(`an event that is resumed without tickets keeps its paid part closed${isPair ? ", also at the partner" : ""}`, () =>
    Show.of(async (show) => {
      const flags = ["--upload-kbps", 50_000, "--rewind-s", 3600, "--no-port-mapping"];
      const pair = isPair && new Pair(show);
      if (pair) pair.startEtcd();
      const hosts = pair ? pair.hosts : [show.origin];
      const start = async (...more) => (pair ? [await pair.start(0, ...flags, ...more), await pair.start(1, ...flags, ...more)] : [await show.broadcast("--input", `udp://${show.origin}:5000`, ...flags, ...more)]);
      await show.makeClip("clip.ts", 90);
      const servers = await start("--tickets");
      show.ffmpeg(`-re -i clip.ts ${hosts.map((host) => `-c copy -f mpegts udp://${host}:5000?pkt_size=1316`).join(" ")}`);
      const ticket = (await succeeds(show.mixcast("ticket", "--key", pair ? "key" : `${show.data}/event.key`))).trim();
      const folders = hosts.map((host) => pastAt(show, `http://${host}:7700/`));
      const longHead = (folder, query) => until("there is a past", () => headAt(folder, query).then((head) => head.event && head.to_ms > head.from_ms + 2000 && head));
      const paid = await longHead(folders[0], `?ticket=${ticket}`);
      for (const server of servers) await server.stop();

      await start();
      for (const folder of folders) {
        const open = await longHead(folder);
        assert.equal(open.event, paid.event);
        const statusOf = async ({ event, from_ms }) => (await fetch(`${folder}${event}/r0/${Math.floor(from_ms / 2000)}`)).status;
        assert.deepEqual([await statusOf(paid), await statusOf(open)], [404, 200]);
        assert.ok(open.from_ms > paid.to_ms);
      }
    }));
}
