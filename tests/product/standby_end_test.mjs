// An End that a server cannot finish at once.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Show, sleep, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

test("an End at a server that is unfit still parts the event from the next", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();
    const [first, second] = await pair.settled();
    await first.stop("SIGKILL");
    await second.says(/now the acting origin/);
    await pair.plays();
    await pair.plays();
    await Promise.all([second.stop("SIGKILL"), pair.encoder.stop("SIGKILL")]);

    const unfit = await pair.start(first.index);
    await unfit.says(/No fit server/);
    await fetch(`${unfit.control}end`, { method: "POST" });
    await until("etcd has it", async () => {
      const response = await fetch(`${pair.etcdUrl}/v3/kv/range`, { method: "POST", body: '{"key":"AA==","range_end":"AA=="}' });
      return (await response.json()).kvs.some(({ value }) => atob(value).includes("ended 1"));
    });
    await unfit.stop();

    const earlier = new Set((await show.decode("clip.ts")).video);
    await show.makeClip("clip.ts", 90, 15, "-b:v 300k -vf negate -y");
    for (const index of [0, 1]) await pair.start(index);
    pair.feed(pair.hosts);
    await pair.settled();
    await pair.plays();
    await pair.end();
    const later = new Set((await show.decode("clip.ts")).video);
    for (const index of [0, 1]) {
      for (const event of ["1", "last"]) {
        const name = `${index}-${event}.ts`;
        await succeeds(show.mixcast("archive", "export", "--data", `data${index}`, "--event", event, "--out", name));
        const pictures = (await show.decode(name)).video;
        const has = (clip) => pictures.some((each) => clip.has(each));
        assert.deepEqual([has(earlier), has(later)], [event === "1", event === "last"], name);
      }
    }
  }));

test("an End on a server that has just started beside an ended partner is stored", () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();
    const [acting, standby] = await pair.settled();
    await fetch(`${acting.control}end`, { method: "POST" });
    await standby.says(/tells latecomers/);
    await standby.stop();
    const server = await pair.start(standby.index);
    const files = () => readdirSync(join(show.folder, `data${server.index}`));
    const times = () => files().filter((name) => name.endsWith(".time")).length;
    await until("it has the time of the first end", () => times() > 0);
    const before = times();
    await until("it has input", async () => {
      const { acting, no_failover } = (await server.room()).standby;
      return acting ? server.err.includes("video is coming in") : !no_failover;
    });
    await fetch(`${server.control}end`, { method: "POST" });
    await until("it has the time of this one", () => times() > before);
  }));

test("a standby that is stopped while it waits to part has ended the event", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();
    const [, { child }] = await pair.settled();
    child.kill("SIGSTOP"); // This breaks a link, for which it then waits 10 s.
    await sleep(2000);
    child.kill("SIGCONT");
    await sleep(1000);
    const [acting, standby] = await pair.settled();
    await fetch(`${acting.control}end`, { method: "POST" });
    const files = () => readdirSync(join(show.folder, `data${standby.index}`), { recursive: true });
    await until("the end is on the standby's disk", () => files().some((name) => name.endsWith(".end")));
    await sleep(2500);
    await standby.stop();
    assert.match(standby.err, /the event has ended/);
  }));
