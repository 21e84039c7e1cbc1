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

for (const paused of ["origin", "standby"])
  test(`a pause of the ${paused} just after End does not cut off the copy of kept input`, () =>
    Show.of(async (show) => {
      const pair = new Pair(show);
      pair.startEtcd();
      await show.makeClip("clip.ts", 30);
      await show.makeClip("tail.ts", 5, 15, "-b:v 2500k");
      for (const index of [0, 1]) await pair.start(index);
      pair.feed(pair.hosts);
      const [acting, standby] = await pair.settled();
      await Promise.all([pair.etcd.stop("SIGKILL"), pair.encoder.stop("SIGKILL")]);
      await standby.says(/has stopped publishing/);
      await succeeds(show.ffmpeg(`-re -i tail.ts -c copy -f mpegts udp://${pair.hosts[standby.index]}:5000?pkt_size=1316`));
      await fetch(`${acting.control}end`, { method: "POST" });
      await sleep(1000);
      const { child } = paused === "origin" ? acting : standby;
      child.kill("SIGSTOP");
      await sleep(2000);
      child.kill("SIGCONT");
      await until("it says so", async () => (await acting.room().catch(() => ({ state: "ended" }))).state === "ended");
      await acting.stop("SIGKILL");
      await succeeds(show.mixcast("archive", "export", "--data", `data${acting.index}`, "--event", "last", "--out", "all.mkv"));
      assert.ok((await show.decode("all.mkv")).video.includes((await show.decode("tail.ts")).video.at(-45)));
    }));

test("input is no older than its source, though a script slept before it became mixcast", () =>
  Show.of(async (show) => {
    const slowStart = show.preload(`int ppoll(void* fds, long count, long* limit, void* mask) {
      static int calls;
      if (!calls++) sleep(2);
      return syscall(SYS_ppoll, fds, count, limit ? (long[]){limit[0], limit[1]} : 0, mask, 8);
    }`);
    show.enter = ["sh", "-c", 'sleep 5; exec env "$@"', "sh", slowStart, "ASAN_OPTIONS=verify_asan_link_order=0"];
    const earliest = Date.now() + 3000;
    const origin = await show.broadcast("--input", "test");
    await origin.says(/video is coming in/);
    await show.endEvent();
    assert.equal(await origin.exited, 0);
    show.enter = ["env", "TZ=UTC"];
    const list = show.mixcast("archive", "events", "--data", show.data);
    await list.exited;
    const [, day, time] = list.out.match(/(\d+-\d+-\d+) (\S+)/);
    assert.ok(Date.parse(`${day}T${time}Z`) >= earliest, list.out);
  }));
