// Viewers that upload nothing, at an origin whose line carries only some of them.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, sleep, until } from "./harness.mjs";

test("those who watch keep their picture when more come than the origin carries", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 70);
    await show.broadcast("--input", "clip.ts", "--upload-kbps", 3500);
    const first = await show.audience(3, "--no-upload");
    const playing = async (viewers) => {
      const all = await Promise.all(viewers.map(({ status }) => status()));
      return all.filter((each) => each.state === "live" && !each.skipped_lately).length;
    };
    await until("three play", async () => (await playing(first)) === 3);

    const later = await show.audience(6, "--no-upload");
    for (let second = 0; second < 20; ++second, await sleep(1000)) {
      assert.equal(await playing(first), 3, `${second} s after the others came`);
    }
    assert.ok((await playing(later)) < 6, "the origin had room for all");
  }));
