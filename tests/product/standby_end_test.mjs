// An End that no server can store at once.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, until } from "./harness.mjs";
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
