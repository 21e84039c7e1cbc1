// What the API has confirmed holds through the loss of a server, of its disk, and of etcd.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import { Api, PNG, Receiver } from "./api.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { Pair } from "./pair.mjs";

const KEY = "a-new-stream-key";
const POSTER = Buffer.concat([PNG, randomBytes(300_000 - PNG.length)]);

const story = (name, body) =>
  it(name, () =>
    Show.of((show) => {
      show.atEventEnd = [];
      const pair = new Pair(show);
      pair.startEtcd();
      return body(show, pair);
    }));
const start = async (pair, index) => new Api((await pair.start(index, "--no-port-mapping")).control);
const untilStored = (api, page) => until("etcd takes it", () => api.ok("PATCH", "page", page));

describe("a pair", { concurrency: true }, () => {
  story("the standby goes on with what the primary confirmed last", async (show, pair) => {
    await show.makeClip("clip.ts", 60);
    const apis = [await start(pair, 0), await start(pair, 1)];
    pair.feed(pair.hosts);
    await show.watch();
    const [primary, standby] = await pair.settled();
    const [first, second] = [apis[primary.index], apis[standby.index]];
    const receiver = await Receiver.start(show, first);
    await first.ok("PUT", "poster", POSTER);
    await first.ok("PUT", "stream-key", { key: KEY });
    await Promise.all([first.ok("PATCH", "page", { title: "The final" }), second.ok("PATCH", "page", { starts_at: "2099-01-01T00:00Z" })]);
    const page = await first.ok("PATCH", "page", { title: "The final, 1:0" });
    await primary.stop("SIGKILL");

    await until("the standby tells that it is on air", () => receiver.messages().some(({ type, data }) => type === "event.on_air" && data.server === `${pair.hosts[standby.index]}:7700`));
    assert.equal(page.starts_at, "2099-01-01T00:00Z");
    rmSync(join(show.folder, `data${primary.index}`), { recursive: true });
    for (const api of [second, await start(pair, primary.index)]) {
      await until("it has the title", async () => (await api.get("page")).title === page.title);
      assert.deepEqual([await api.get("page"), await until("etcd confirms the key", () => api.get("stream-key")), await api.get("poster")], [page, { key: KEY }, POSTER]);
    }
    const { kvs } = await (await fetch(`${pair.etcdUrl}/v3/kv/range`, { method: "POST", body: '{"key":"AA==","range_end":"AA=="}' })).json();
    assert.ok(kvs.length > 2 && !kvs.some(({ value }) => Buffer.from(value, "base64").includes(KEY)));
  });

  story("a handover that is repeated at both servers happens once", async (show, pair) => {
    await show.makeClip("clip.ts", 60);
    const apis = [await start(pair, 0), await start(pair, 1)];
    pair.feed(pair.hosts);
    await show.watch();
    const [primary, standby] = await pair.settled();
    const { term } = (await primary.room()).standby;
    const answers = [apis[primary.index].ok("POST", "handover", { term })];
    await primary.says(/now the standby/);
    answers.push(...apis.map((api) => api.ok("POST", "handover", { term })));
    await Promise.all(answers);
    await pair.settled();
    for (const api of apis) assert.equal((await api.ok("POST", "handover", { term })).term, term + 1);
    assert.equal((await pair.settled())[0], standby);
    assert.equal(await apis[0].refusal("POST", "handover", { term: term + 2 }), "wrong_term");
  });

  story("a server that missed a change of key drops the encoder that it admitted by the old one", async (show, pair) => {
    await show.makeClip("clip.ts", 60);
    const flags = (index) => ["--no-port-mapping", "--input", `rtmp://${pair.hosts[index]}:1935`, "--stream-key", "the-old-stream-key"];
    const first = new Api((await pair.start(0, ...flags(0))).control);
    await until("etcd takes it", () => first.ok("PUT", "stream-key", { key: KEY }));
    await pair.servers[0].stop("SIGKILL");
    pair.etcd.child.kill("SIGSTOP");
    const second = new Api((await pair.start(1, ...flags(1))).control);
    show.ffmpeg(`-re -i clip.ts -c copy -f flv rtmp://${pair.hosts[1]}:1935/live/the-old-stream-key`);
    await until("the encoder is on", async () => (await second.get("encoders")).encoders.length === 1);
    for (const path of ["stream-key", "events", "events/1"]) assert.equal(await second.refusal("GET", path), "etcd_unavailable");
    assert.deepEqual((await second.get("status")).event, { id: 0, state: "starting", recording: null });
    pair.etcd.child.kill("SIGCONT");
    await until("the encoder is dropped", async () => (await second.get("encoders")).encoders.length === 0, 20);
  });

  story("without etcd, a server hears from its partner that its key is replaced, and refuses it", async (show, pair) => {
    await show.makeClip("clip.ts", 2);
    const flags = (index) => ["--no-port-mapping", "--input", `rtmp://${pair.hosts[index]}:1935`, "--stream-key", "the-old-stream-key"];
    const first = new Api((await pair.start(0, ...flags(0))).control);
    await until("etcd takes it", () => first.ok("PUT", "stream-key", { key: KEY }));
    await pair.etcd.stop("SIGKILL");
    const second = await pair.start(1, ...flags(1));
    await second.says(/a partner has changed the stream key/);
    show.ffmpeg(`-re -i clip.ts -c copy -f flv rtmp://${pair.hosts[1]}:1935/live/the-old-stream-key`);
    await second.says(/wrong stream key/);
  });

  story("a server that slept through an End joins the next event, without waiting for video", async (show, pair) => {
    const [first, second] = [await start(pair, 0), await start(pair, 1)];
    const reaches = (state, api, ...request) => until(`${request} gives ${state}`, async () => (await api.ok(...request)).state === state);
    await reaches("open", second, "GET", "events/1");
    pair.servers[1].child.kill("SIGSTOP");
    const { status, body } = await until("End has a verdict", async () => {
      const answer = await first.ask("POST", "events/1/end");
      return (answer.status === 200 || answer.body.holes) && answer;
    });
    assert.deepEqual([status, body.state, body.holes?.length], [202, "ended", 1]);
    assert.match(body.holes[0], /a partner may have input/);
    await reaches("open", first, "PUT", "events/2");
    await until("the first server has a term for it", async () => (await first.get("status")).standby.acting);
    pair.servers[1].child.kill("SIGCONT");
    await reaches("open", second, "GET", "events/2");
    assert.deepEqual(await until("End is confirmed", () => first.ok("POST", "events/1/end")), { id: 1, state: "ended", recording: null });
    for (const api of [first, second]) assert.equal((await api.get("events/2")).state, "open");
  });

  for (const cause of ["an order", "video"]) story(`an ended server stays ended when its partner restarts, until ${cause} begins the next event`, async (show, pair) => {
    await show.makeClip("clip.ts", 60);
    const apis = [await start(pair, 0), await start(pair, 1)];
    pair.feed(pair.hosts);
    await show.watch();
    const [primary, standby] = await pair.settled();
    const api = apis[primary.index];
    await api.ok("POST", "events/1/end");
    await pair.encoder.stop();
    await primary.says(/tells latecomers/);
    await standby.stop("SIGKILL");
    await start(pair, standby.index);
    await until("it has heard of the partner's event", () => api.get("events/2"));
    await sleep(7000); // Longer than a server leaves its viewers after an End.
    assert.equal((await api.get("events/2")).state, "starting");
    const status = await api.get("status");
    assert.deepEqual([status.state, status.event.id, status.offers_next], ["ended", 1, true]);
    if (cause === "an order") return assert.equal((await api.ok("PUT", "events/2")).state, "open");
    pair.feed(pair.hosts);
    await until("it has followed", async () => (await api.get("events/2")).state === "open");
  });

  story("without etcd nothing is confirmed, and an etcd that comes back empty is filled again", async (show, pair) => {
    const first = await start(pair, 0);
    await untilStored(first, { title: "Confirmed" });
    await first.ok("PUT", "poster", PNG);
    await pair.etcd.stop("SIGKILL");
    assert.equal(await first.refusal("PATCH", "page", { title: "Refused" }), "etcd_unavailable");
    const second = await start(pair, 1);
    assert.equal(await second.refusal("POST", "events/1/end"), "etcd_unavailable");

    rmSync(join(show.folder, "etcd"), { recursive: true });
    pair.startEtcd();
    await until("the second server has the title", async () => (await second.get("page")).title === "Confirmed");
    assert.deepEqual(await second.get("poster"), PNG);
  });
});
