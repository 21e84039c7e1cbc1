// Neither an End nor an export is confirmed until the partner has been heard.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";

import { ended, KEY, story } from "./day.mjs";
import { sleep, until } from "./harness.mjs";
import { awaitsPartner, succeeds } from "./pair.mjs";

const holesOf = (api) => until("End names a hole", async () => (await api.ask("POST", "events/1/end")).body.holes);
const exportAt = (show, index, out, ...flags) => show.mixcast("archive", "export", "--data", `data${index}`, "--event", 1, "--out", out, ...flags);

async function open(day) {
  await day.start(0, 1);
  const [primary, standby] = await day.elected();
  await day.ask(standby, "GET", "events/1");
  return [primary, standby];
}

describe("While a partner is away", { concurrency: true }, () => {
  story("a match that looks whole is written, and confirmed when the partner is back", async (day, show) => {
    const [primary, standby] = await open(day);
    await day.pair.servers[standby].stop("SIGKILL");
    await day.play(1, primary);
    await sleep(2000);
    assert.deepEqual(await day.endWithoutPartner(primary, 1), ended(1, 1));
    await awaitsPartner(exportAt(show, primary, "early.ts"));
    await succeeds(exportAt(show, primary, "accepted.ts", "--accept-holes"));

    await day.start(standby);
    assert.deepEqual(await day.ask(primary, "POST", "events/1/end"), ended(1, 1));
    await day.expectExport(primary, 1, 1);
    const read = (name) => readFileSync(join(show.folder, name));
    for (const name of ["early.ts", "accepted.ts"]) assert.ok(read(name).equals(read(`${primary}-1.ts`)), name);
  });

  story("so is one whose encoder falls silent", async (day, show) => {
    const [primary, standby] = await open(day);
    await day.pair.servers[standby].stop("SIGKILL");
    await show.makeClip("match.mp4", 60, 15, "-b:v 300k");
    const encoder = show.ffmpeg(`-re -i match.mp4 -c copy -f flv rtmp://${day.pair.hosts[primary]}:1935/live/${KEY}`);
    await day.pair.servers[primary].says(/video is coming in/);
    await sleep(2000);
    encoder.child.kill("SIGSTOP");
    await sleep(3000);
    assert.match(String(await holesOf(day.apis[primary])), /a partner has not been heard/);
    assert.equal(await exportAt(show, primary, "part.ts").exited, 1);
    await encoder.stop("SIGKILL");

    await day.start(standby);
    assert.deepEqual(await day.ask(primary, "POST", "events/1/end"), ended(1, 1));
    await succeeds(exportAt(show, primary, "all.ts"));
  });

  story("a server that exits at the end answers its End first", async (day, show) => {
    show.atEventEnd = ["--exit-at-end"];
    const [primary, standby] = await open(day);
    await day.pair.servers[standby].stop("SIGKILL");
    await day.play(1, primary);
    const { status, body } = await day.apis[primary].ask("POST", "events/1/end");
    assert.equal(status, 202);
    assert.match(String(body.holes), /a partner has not been heard/);
    await succeeds(day.pair.servers[primary]);
  });

  story("a primary that has crashed fetches the match's end when it is started after the End", async (day) => {
    const [primary, standby] = await open(day);
    await day.pair.servers[primary].stop("SIGKILL");
    await until("the standby acts", async () => (await day.apis[standby].get("status")).standby.acting);
    await day.play(1, standby);
    await until("it has ended", async () => (await day.apis[standby].ask("POST", "events/1/end")).body.state === "ended");
    await day.start(primary);
    for (const index of [primary, standby]) {
      assert.deepEqual(await day.ask(index, "POST", "events/1/end"), ended(1, 1));
      await day.expectExport(index, 1, 1);
    }
  });
});
