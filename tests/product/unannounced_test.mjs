// What a primary had stored, and was killed before it could publish, is announced once it goes on from there.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

test("each segment in the stream of a restarted primary has one line", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await show.makeClip("clip.ts", 90);
    await pair.start(0, "--no-port-mapping", "--events", "first");
    await pair.servers[0].says(/now the acting origin/);
    await pair.start(1, "--no-port-mapping");
    pair.feed([pair.hosts[0]]);
    await until("it waits for its partner", async () => {
      const { standby } = await pair.servers[0].room();
      return pair.events("published", "first").length > 90 && standby.acting && !standby.one_disk;
    });

    for (const { child } of [pair.etcd, pair.servers[1]]) child.kill("SIGSTOP");
    const listed = async () => (await succeeds(show.mixcast("archive", "list", "--data", "data0"))).trim().split("\n").map((line) => JSON.parse(line));
    await until("it has stored more", async () => (await listed()).length > pair.events("published", "first").length + 20);
    for (const server of pair.servers) await server.stop("SIGKILL");
    pair.etcd.child.kill("SIGCONT");
    const [first, stored] = [pair.events("published", "first"), await listed()];

    await pair.start(0, "--no-port-mapping", "--events", "second");
    await until("it has gone on", () => pair.events("published", "second").at(-1).segment > stored.at(-1).segment);
    const names = (lines) => lines.map(({ segment, sha256 }) => `${segment} ${sha256}`);
    assert.deepEqual(names([...first, ...pair.events("published", "second")]).slice(0, stored.length), names(stored));
  }));
