// Input that waits for a server which is held up.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, sleep } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

test("End at its partner loses nothing that only a paused standby had got", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.rate = "-b:v 2500k";
    pair.startEtcd();
    await pair.open();
    const [acting, standby] = await pair.settled();
    await pair.encoder.stop("SIGKILL");
    await sleep(1500);
    standby.child.kill("SIGSTOP");
    const rest = `-readrate 3 -ss 80 -t 9 -i clip.ts -map 0 -c copy -f mpegts`;
    await succeeds(show.ffmpeg(`${rest} udp://${pair.hosts[standby.index]}:5000?pkt_size=1316`));
    await sleep(1500);
    await fetch(`${acting.control}end`, { method: "POST" });
    await sleep(2000);
    standby.child.kill("SIGCONT");
    await Promise.all([acting.exited, standby.exited]);
    await show.mixcast("archive", "export", "--data", `data${standby.index}`, "--accept-holes", "--out", "all.ts").exited;
    const exported = new Set((await show.decode("all.ts")).video);
    const owed = (await show.decode("clip.ts")).video.slice(87 * 30, 88 * 30 + 15);
    assert.equal(owed.filter((picture) => exported.has(picture)).length, 45);
  }));
