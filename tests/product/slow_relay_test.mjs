// A relay that needs extra time for each datagram that it sends, as on a slow or shared core.
import { test } from "node:test";

import { MIXCAST, Show, sleep, until } from "./harness.mjs";

const SLOW_SENDS = `int sendmmsg(int fd, void* all, unsigned count, int flags) {
  usleep(800 * count);
  return syscall(SYS_sendmmsg, fd, all, count, flags);
}`;

// When it is told a rate that its CPU sustains, 12 of the 24 play. When it collapses, 2 do.
test("a relay that is short of CPU serves those whom it can", (t) =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 70);
    const origin = await show.broadcast("--input", "clip.ts", "--upload-kbps", 2000, "--delay-ms", 2500);
    const viewers = await show.audience(24, "--no-upload");
    await origin.says(/more than this audience's upload can carry/);

    const relay = ["relay", show.link, "--listen", `${show.newHost()}:7000`, "--upload-kbps", 100000];
    show.run("env", ["ASAN_OPTIONS=verify_asan_link_order=0", show.preload(SLOW_SENDS), MIXCAST, ...relay]);
    let since = Date.now();
    const counts = [];
    await until("eight play without a skip, for 8 s on end", async () => {
      await sleep(450);
      const all = await Promise.all(viewers.map(({ status }) => status()));
      const playing = all.filter((each) => each.state === "live" && !each.skipped_lately).length;
      if (playing !== counts.at(-1)) counts.push(playing);
      if (playing < 8) since = Date.now();
      return Date.now() - since > 8000;
    }).finally(() => t.diagnostic(`playing: ${counts.join(" ")}`));
  }));
