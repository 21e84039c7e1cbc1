// An export shows each picture in the shape in which it was sent.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Show } from "./harness.mjs";

async function exportedShapes(show, file) {
  const program = show.mixcast("archive", "export", "--data", show.data, "--out", file);
  assert.equal(await program.exited, 0, program.err);
  const probe = show.run("ffprobe", ["-v", "error", "-show_entries", "frame=width,sample_aspect_ratio", "-of", "json", file]);
  assert.equal(await probe.exited, 0, probe.err);
  return [...new Set(JSON.parse(probe.out).frames.map((frame) => `${frame.width} ${frame.sample_aspect_ratio}`))];
}

test("anamorphic video, and then square pixels", () =>
  Show.of(async (show) => {
    for (const width of [120, 160]) {
      const flags = `-f lavfi -i testsrc2=size=${width}x90:rate=30 -t 1 -aspect 16:9 -c:v libx264 -pix_fmt yuv420p`;
      assert.equal(await show.ffmpeg(`${flags} ${width}.ts`).exited, 0);
      const origin = await show.broadcast("--input", "-", "--delay-ms", 100);
      origin.child.stdin.end(readFileSync(join(show.folder, `${width}.ts`)));
      assert.equal(await origin.exited, 0, origin.err);
    }
    const sent = ["120 4:3", "160 1:1"];
    assert.deepEqual(await exportedShapes(show, "all.ts"), sent);
    // These state one shape for all pixels, so the second part gets the first one's.
    for (const file of ["all.mp4", "all.mkv"]) assert.deepEqual(await exportedShapes(show, file), ["120 4:3"]);
  }));
