// Times each call of the HTTP API while video flows, on one server and on a pair with a real etcd.
//   tests/product/run build bench/api_timing.mjs
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";

import { Api, PNG, Receiver } from "../tests/product/api.mjs";
import { startEdge } from "../tests/product/edges.mjs";
import { getJson, Show, sleep, until } from "../tests/product/harness.mjs";
import { Pair } from "../tests/product/pair.mjs";

const [QUICK_CALLS, EVENTS] = [100, 5];
const poster = () => Buffer.concat([PNG, randomBytes(299_000)]);

async function startServers(show, paired) {
  show.atEventEnd = [];
  const flags = (host) => ["--input", `rtmp://${host}:1935`, "--upload-kbps", 50_000, "--no-port-mapping"];
  if (!paired) return show.broadcast(...flags(show.origin)).then(() => ({ hosts: [show.origin], servers: [show] }));
  const pair = new Pair(show);
  pair.startEtcd();
  show.key = "key";
  for (const [index, host] of pair.hosts.entries()) await pair.start(index, ...flags(host));
  return pair;
}

async function timeQuickCalls(call, receiverUrl) {
  for (let i = 0; i < QUICK_CALLS; ++i) {
    await call("PUT", "poster", poster());
    for (const path of ["status", "events", "page", "poster", "stream-key", "encoders", "edges", "webhooks"]) await call("GET", path);
    await call("DELETE", "poster");
    await call("PATCH", "page", { title: `${i}` });
    await call("PUT", "stream-key", { key: `stream-key-${i}` });
    await call("PUT", "webhooks/another", { url: receiverUrl });
    await call("DELETE", "webhooks/another");
  }
}

async function measure(show, paired) {
  const times = {};
  const timed = async (name, work) => {
    const began = performance.now();
    const result = await work();
    (times[name] ??= []).push(performance.now() - began);
    return result;
  };
  const stage = await startServers(show, paired);
  const apis = stage.servers.map(({ control }) => new Api(control));
  const call = (method, path, content) =>
    timed(`${method} ${path.replace(/\/[0-9a-f]+\b/, "/ID")}`, async () => {
      const body = content instanceof Buffer ? content : JSON.stringify(content);
      const answer = await fetch(`${apis[0].root}/${path}`, { method, body, headers: { Authorization: `Bearer ${apis[0].token}` } });
      assert.equal(answer.status, 200, await answer.text());
    });
  const edge = await startEdge(show, "paris");
  const atEdge = () => getJson(`${edge.url}${show.link.slice(-64)}/event.json`);
  const receiver = await until("etcd answers", () => Receiver.start(show, apis[0]));
  await show.makeClip("clip.flv", 60);
  for (let id = 1; id <= EVENTS; ++id) {
    if (id > 1) await call("PUT", `events/${id}`);
    for (const api of apis) await api.ok("PUT", `events/${id}`);
    const { key } = await apis[0].get("stream-key");
    const encoder = show.ffmpeg(`-re -i clip.flv -map 0 -c copy -f tee ${stage.hosts.map((host) => `[f=flv]rtmp://${host}:1935/live/${key}`).join("|")}`);
    await timed("the encoder's start to its webhook", () => receiver.hears(`${id} event.on_air`));
    if (id === 1) await timeQuickCalls(call, (await apis[0].get("webhooks")).webhooks[0].url);
    await call("PATCH", "page", { title: `Match ${id}` });
    await timed("a title to an edge", () => until("the edge has it", async () => (await atEdge()).title === `Match ${id}`));
    const { sha256 } = (await apis[0].ok("PUT", "poster", poster())).poster;
    await timed("a poster to an edge", () => until("the edge has it", async () => (await atEdge()).poster.endsWith(sha256.slice(0, 16))));
    if (paired) await call("POST", "handover", { term: (await (await stage.settled())[0].room()).standby.term });
    for (const drained of [true, false]) {
      await call("PATCH", "edges/paris", { drained });
      await timed(drained ? "a drain until it is idle" : "putting it back", () => until("it obeys", async () => (await edge.metric("shards")) === (drained ? 0 : 2)));
    }
    await call("DELETE", `encoders/${(await apis[0].get("encoders")).encoders[0].id}`);
    await encoder.stop("SIGKILL");
    await call("POST", `events/${id}/end`);
    if (id > 1) await sleep(8000); // The first Begin waits for viewers to play out, and the others do not.
  }
  console.log(paired ? "A pair" : "One server", "(median and worst, in ms)");
  for (const [name, all] of Object.entries(times)) console.log(`  ${name}: ${all.sort((a, b) => a - b)[all.length >> 1].toFixed(1)}, ${all.at(-1).toFixed(1)}`);
}

await Promise.all([false, true].map((paired) => Show.of((show) => measure(show, paired))));
