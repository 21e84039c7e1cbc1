// End is confirmed without a partner just when that cannot have more of the match.
import assert from "node:assert/strict";
import { describe } from "node:test";

import { ended, KEY, story } from "./day.mjs";
import { sleep, until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const holesOf = (api) => until("End names a hole", async () => (await api.ask("POST", "events/1/end")).body.holes);
const exportAt = (show, index, out) => show.mixcast("archive", "export", "--data", `data${index}`, "--event", 1, "--out", out);

async function open(day) {
  await day.start(0, 1);
  const [primary, standby] = await day.elected();
  await day.ask(standby, "GET", "events/1");
  return [primary, standby];
}

describe("While a partner is away", { concurrency: true }, () => {
  story("an encoder that has said goodbye leaves no doubt", async (day) => {
    const [primary, standby] = await open(day);
    await day.pair.servers[standby].stop("SIGKILL");
    await day.play(1, primary);
    await sleep(2000);
    assert.deepEqual(await day.ask(primary, "POST", "events/1/end"), ended(1, 1));
    await day.expectExport(primary, 1, 1);
  });

  story("one that falls silent does, until the partner is back", async (day, show) => {
    const [primary, standby] = await open(day);
    await day.pair.servers[standby].stop("SIGKILL");
    await show.makeClip("match.mp4", 60, 15, "-b:v 300k");
    const encoder = show.ffmpeg(`-re -i match.mp4 -c copy -f flv rtmp://${day.pair.hosts[primary]}:1935/live/${KEY}`);
    await day.pair.servers[primary].says(/video is coming in/);
    await sleep(2000);
    encoder.child.kill("SIGSTOP");
    await sleep(3000);
    assert.match(String(await holesOf(day.apis[primary])), /the encoder's connection failed/);
    assert.equal(await exportAt(show, primary, "part.ts").exited, 1);
    await encoder.stop("SIGKILL");

    await day.start(standby);
    assert.deepEqual(await day.ask(primary, "POST", "events/1/end"), ended(1, 1));
    await succeeds(exportAt(show, primary, "all.ts"));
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
