// An audience that uploads nothing, and is larger than any one viewer may serve.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, until } from "./harness.mjs";

test("a relay carries the viewers that the origin cannot", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 60);
    const origin = await show.broadcast("--input", "clip.ts", "--upload-kbps", 2000, "--delay-ms", 2500);
    const viewers = await show.audience(24, "--no-upload");
    const playing = async () => (await Promise.all(viewers.map(({ status }) => status()))).filter(({ state }) => state === "live");
    await origin.says(/more than this audience's upload can carry.*mixcast relay/);
    assert.ok((await playing()).length < 12);

    show.mixcast("relay", show.link, "--listen", `${show.newHost()}:7000`, "--upload-kbps", 100000);
    await until("all play, without a skip for 3 s", async () => {
      return (await playing()).filter(({ skipped_lately }) => !skipped_lately).length === viewers.length;
    });
    await until("the warning is gone", async () => (await show.controlRoom()).warnings.length === 0);
  }));
