// The control room names input that cannot go on air as it is, with the cure.
import { test } from "node:test";

import { Show, until } from "./harness.mjs";
import { makeLadder } from "./ladder.mjs";

const roomShows = (show, state, pattern) =>
  until(`the control room is ${state}, with ${pattern}`, () => show.controlRoom().then((room) => room.state === state && pattern.test(room.warnings.join())), 20);

for (const [what, flags, cure] of [
  ["audio alone by UDP", "-vn -f mpegts udp://HOST:9000", /no video.*libx264/],
  ["audio alone by RTMP", "-vn -f flv rtmp://HOST:1935/live/streamkey123", /no video.*libx264/],
  ["video without a keyframe", "-bsf:v noise=drop=key -f mpegts udp://HOST:9000", /no keyframe.*interval to 1 s/],
]) {
  test(`${what} turns it red`, () =>
    Show.of(async (show) => {
      const inputs = ["--input", `udp://${show.origin}:9000`, "--input", `rtmp://${show.origin}:1935`];
      await show.broadcast("--no-port-mapping", ...inputs, "--stream-key", "streamkey123", "--metrics", `${show.origin}:9700`);
      // Three seconds of it must do.
      const sources = "-re -f lavfi -i testsrc2=size=160x90:rate=30 -re -f lavfi -i sine -t 3";
      show.ffmpeg(`${sources} -c:v libx264 -tune zerolatency -c:a aac -flush_packets 1 ${flags.replace("HOST", show.origin)}`);
      await roomShows(show, "failing", cure);
      await until("it is not healthy", async () => cure.test(await (await fetch(`http://${show.origin}:9700/healthz`)).text()));
    }));
}

test("a rung whose keyframes do not line up turns it amber", () =>
  Show.of(async (show) => {
    const rungs = [144, 80].map((height) => ({ width: 2 * height, height, kbps: 2 * height }));
    await makeLadder(show, { seconds: 20, rungs, options: "-force_key_frames:v:1 expr:gte(n,n_forced*37)" });
    await show.broadcast("--no-port-mapping", "--input", "ladder.ts");
    await roomShows(show, "impaired", /keyframes of r1 do not line up.*-force_key_frames/);
  }));
