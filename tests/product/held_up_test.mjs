// Input that waits for a server which is held up.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, sleep, until } from "./harness.mjs";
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

test("an origin says Ended only once it has what only its standby had kept", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await show.makeClip("clip.ts", 30);
    await show.makeClip("tail.ts", 5, 15, "-b:v 2500k");
    for (const index of [0, 1]) await pair.start(index);
    pair.feed(pair.hosts);
    const [acting, standby] = await pair.settled();
    await Promise.all([pair.etcd.stop("SIGKILL"), pair.encoder.stop("SIGKILL")]); // So that the standby cannot take over.
    await standby.says(/has stopped publishing/);
    await succeeds(show.ffmpeg(`-re -i tail.ts -c copy -f mpegts udp://${pair.hosts[standby.index]}:5000?pkt_size=1316`));
    await fetch(`${acting.control}end`, { method: "POST" });
    await until("it says so", async () => (await acting.room().catch(() => ({ state: "ended" }))).state === "ended");
    await acting.stop("SIGKILL");
    await succeeds(show.mixcast("archive", "export", "--data", `data${acting.index}`, "--event", "last", "--out", "all.mkv"));
    assert.ok((await show.decode("all.mkv")).video.includes((await show.decode("tail.ts")).video.at(-45)));
  }));
