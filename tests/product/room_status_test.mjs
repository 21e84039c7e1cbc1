// The status and the metrics are true while there is no video.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { story as onDay } from "./day.mjs";
import { Show, sleep, until } from "./harness.mjs";

const withoutVideo = (story) =>
  Show.of(async (show) => {
    await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--no-port-mapping", "--metrics", `${show.origin}:9700`, "--exit-at-end=false");
    await story(show, new Api(show.control));
  });

test("a viewer that waits by HTTP is not playing, and a server rests after the End", () =>
  withoutVideo(async (show, api) => {
    const stream = await until("the stream opens", async () => {
      const answer = await fetch(`http://${show.origin}:7700/stream/${show.link.slice(-64)}?confined=1`);
      return answer.ok && answer;
    });
    const sample = await until("it is counted", async () => (await api.get("status?samples=1")).samples.find(({ viewers }) => viewers === 1));
    assert.equal(sample.playing, 0);
    await stream.body.cancel();

    const rests = async () => /^mixcast_resting 1$/m.test(await (await fetch(`http://${show.origin}:9700/metrics`)).text());
    assert.equal(await rests(), false);
    await api.ok("POST", "events/1/end");
    await until("the server rests", rests);
  }));

test("an encoder that retries with an old key pushes no other news out", () =>
  withoutVideo(async (show, api) => {
    await Promise.all([api.ok("PUT", "stream-key", { key: "the-new-key" }), show.makeClip("clip.mp4", 1)]);
    const notices = async () => (await api.get("status")).notices;
    const refusals = new Set();
    await until("more refusals were told than the list holds", async () => {
      await show.ffmpeg(`-i clip.mp4 -c copy -f flv rtmp://${show.origin}:1935/live/the-old-key`).exited;
      for (const notice of await notices()) if (/wrong stream key/.test(notice.text)) refusals.add(JSON.stringify(notice));
      return refusals.size > 8;
    });
    assert.ok((await notices()).some(({ text }) => text === "the stream key has changed"));
  }));

onDay("between events, each server of a pair calls its partner gone only if it is", async (day) => {
  const stateOfPartner = async (api) => (await api.get("status")).standby.partners[0].state;
  await day.start(0, 1);
  await day.elected();
  await day.play(1, 0, 1);
  for (const index of [0, 1]) await day.ask(index, "POST", "events/1/end");
  await sleep(15_000);
  for (const api of day.apis) await until("the partner is there", async () => (await stateOfPartner(api)) !== "gone");
  await day.pair.servers[1].stop("SIGKILL");
  await until("the partner is gone", async () => (await stateOfPartner(day.apis[0])) === "gone");
});
