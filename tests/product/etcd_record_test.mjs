// Which records in etcd a server believes.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import { Api } from "./api.mjs";
import { Show, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

// The first server has published a clip while the second was away.
const story = (name, body) =>
  it(name, () =>
    Show.of(async (show) => {
      show.atEventEnd = [];
      const pair = new Pair(show);
      pair.startEtcd();
      const start = async (index) => new Api((await pair.start(index, "--no-port-mapping", "--input", `rtmp://${pair.hosts[index]}:1935`, "--stream-key", "the-stream-key")).control);
      const [api] = await Promise.all([start(0), show.makeClip("clip.mp4", 2, 15, "-b:v 300k")]);
      await until("it acts", async () => (await api.get("status")).standby.acting);
      await succeeds(show.ffmpeg(`-re -i clip.mp4 -c copy -f flv rtmp://${pair.hosts[0]}:1935/live/the-stream-key`));
      const key = btoa(`/mixcast/${show.link.slice(-64)}`);
      const ask = async (verb, body) => (await fetch(`${pair.etcdUrl}/v3/kv/${verb}`, { method: "POST", body: JSON.stringify({ key, ...body }) })).json();
      const record = { read: async () => atob((await ask("range")).kvs[0].value), write: (text) => ask("put", { value: btoa(text) }) };
      await until("etcd has heard of the video", async () => /segment [1-9]/.test(await record.read()));
      await pair.servers[0].stop();
      await body(show, start, record);
    }));
const withoutTag = (text) => text.replace(/ number [^]*/, "");

describe("a record without the partners' tag", { concurrency: true }, () => {
  story("as release 45bcb271 left it, keeps a server that is behind off the air", async (show, start, record) => {
    await record.write(withoutTag(await record.read()));
    const api = await start(1);
    const standby = await until("it has judged itself", () => api.get("status").then(({ standby: now }) => (now.acting || now.no_fit_server) && now));
    assert.equal(standby.acting, false);
  });

  story("fakes no hole at a server that has seen the tag, also after a restart", async (show, start, record) => {
    await record.write(withoutTag(await record.read()).replace(/(?<=segment |born_ms )\d+/g, (number) => Number(number) + 60_000));
    const api = await start(0);
    await until("it takes etcd for wiped", async () => /etcd has no record/.test((await api.get("status")).warnings));
    assert.deepEqual(readdirSync(join(show.folder, "data0")).filter((name) => /\.(seen|reached)$/.test(name)), []);
  });
});
