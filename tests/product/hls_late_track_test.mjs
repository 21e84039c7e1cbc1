// One track of an HLS input falls silent for 13 s, and then makes up for it. The others go on, and the recording is in step.
import assert from "node:assert/strict";
import { test } from "node:test";

import { startViewer } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { framesOf, listLive } from "./packager.mjs";
import { succeeds } from "./pair.mjs";

const [SECONDS, SILENT_FROM, SILENT_UNTIL] = [22, 5, 18];
const TRACKS = { "the top variant": "v0", "the lower variant": "v1", "the audio": "v2" };

/** @type {(show: Show, file: string, track: string) => Promise<number[]>} In seconds. */
async function timesOf(show, file, track) {
  const list = await succeeds(show.run("ffprobe", ["-v", "error", "-select_streams", track, "-show_entries", "packet=pts_time", "-of", "csv=p=0", file]));
  return list.match(/-?[\d.]+/g).map(Number).sort((a, b) => a - b);
}

const goesOnWithout = (late, parts) => async (show) => {
  const live = await listLive(show, SECONDS, { parts, isAudioApart: true });
  live.countOf = (track, due) => (track === late && due < SILENT_UNTIL ? Math.min(due, SILENT_FROM) : due);
  const origin = await show.broadcast("--input", live.url, "--no-port-mapping");
  const watched = late === "v0" ? "180p" : "270p";
  const viewer = startViewer(show, "viewer", "--rung", watched);
  await until("all of it is published", () => /has stopped growing.*has stopped publishing/s.test(origin.err));
  await show.endEvent();
  await succeeds(origin);
  await succeeds(viewer.program);

  for (const [rung, track] of [["270p", "v:0"], ["180p", "v:1"]]) {
    await succeeds(show.mixcast("archive", "export", "--data", show.data, "--rung", rung, "--out", `${rung}.mkv`));
    const sent = await Promise.all(parts.map((part) => framesOf(show, `${part}.mp4`, track)));
    assert.deepEqual(await framesOf(show, `${rung}.mkv`, "v"), sent.flat());
    const [video, audio] = await Promise.all(["v", "a"].map((kind) => timesOf(show, `${rung}.mkv`, kind)));
    for (const [kind, times] of Object.entries({ video, audio })) {
      const [from, to] = [times[0], times.at(-1)];
      assert.ok(from < 0.2 && Math.abs(to - SECONDS) < 0.3, `the ${kind} of ${rung} runs from ${from} to ${to} s`);
    }
  }
  const played = viewer.of("played").filter(({ rung }) => rung === watched);
  const stall = Math.max(...played.slice(1).map(({ at }, index) => at - played[index].at));
  const seen = await timesOf(show, viewer.output, "v");
  assert.ok(stall < 2000, `the viewer stalled for ${stall} ms`);
  assert.ok(seen.length >= 30 * (SECONDS - SILENT_FROM), `it saw ${seen.length} pictures`);
};

test("a silent track", { concurrency: true }, (t) =>
  Promise.all(Object.entries(TRACKS).flatMap(([name, late]) => [
    t.test(name, () => Show.of(goesOnWithout(late, ["show"]))),
    t.test(`${name}, across an ad break`, () => Show.of(goesOnWithout(late, ["show", "ad"]))),
  ])));
