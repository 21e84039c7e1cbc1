// No abandoned request, old disk or old etcd undoes what a pair's API has confirmed.
import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, readFileSync, rmSync, mkdirSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { dirname, join } from "node:path";
import { describe, it } from "node:test";

import { Api, PNG, Receiver } from "./api.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { Pair } from "./pair.mjs";

const story = (name, body) =>
  it(name, () =>
    Show.of((show) => {
      show.atEventEnd = [];
      const pair = new Pair(show);
      pair.startEtcd();
      return body(show, pair, (path) => join(show.folder, path));
    }));
const insist = (api, ...request) => until(`${request.slice(0, 2)} is confirmed`, () => api.ok(...request));
const keyOf = async (api) => (await insist(api, "GET", "stream-key")).key;
const askEtcd = (pair, method, body) => until("etcd answers", async () => (await fetch(`${pair.etcdUrl}/v3/kv/${method}`, { method: "POST", body: JSON.stringify(body) })).ok);

// Resolves once the server has read etcd.
async function start(pair, index, ...flags) {
  const api = new Api((await pair.start(index, "--no-port-mapping", ...flags)).control);
  await keyOf(api);
  return api;
}

describe("a confirmed change", { concurrency: 3 }, () => {
  story("outlasts a request that was abandoned at a frozen server", async (show, pair) => {
    const [well, frozen] = [await start(pair, 0), await start(pair, 1)];
    pair.servers[1].child.kill("SIGSTOP");
    const { hostname, port, host } = new URL(frozen.root);
    const body = '{"key": "key-of-the-first-crew"}';
    const socket = connect(port, hostname).resume();
    socket.end(`PUT /api/v1/stream-key HTTP/1.1\r\nHost: ${host}\r\nAuthorization: Bearer ${frozen.token}\r\nContent-Length: ${body.length}\r\n\r\n${body}`);
    await once(socket, "finish");
    await insist(well, "PUT", "stream-key", { key: "key-of-the-second-crew" });
    pair.servers[1].child.kill("SIGCONT");
    await until("the server has dealt with the request", () => socket.closed);
    for (const api of [frozen, well]) assert.equal(await keyOf(api), "key-of-the-second-crew");
  });

  story("outlasts a disk that is older than the server's flags", async (show, pair, at) => {
    await insist(await start(pair, 1), "PATCH", "page", { title: "Day 1" });
    await pair.servers[1].stop("SIGKILL");
    cpSync(at("data1/api"), at("backup"), { recursive: true });
    const flags = ["--stream-key", "the-leaked-key"];
    await insist(await start(pair, 1, ...flags), "PUT", "stream-key", { key: "the-new-secret-key" });
    await pair.servers[1].stop("SIGKILL");
    cpSync(at("backup"), at("data1/api"), { recursive: true });
    assert.equal(await keyOf(await start(pair, 1, ...flags)), "the-new-secret-key");
    await pair.servers[1].stop("SIGKILL");
    assert.equal(await keyOf(await start(pair, 1, "--stream-key", "a-truly-new-flag")), "a-truly-new-flag");
  });

  story("outlasts such a disk at a new address", async (show, pair, at) => {
    await insist(await start(pair, 1), "PATCH", "page", { title: "Day 1" });
    await pair.servers[1].stop("SIGKILL");
    cpSync(at("data1/api"), at("data0/api"), { recursive: true });
    const flags = ["--stream-key", "the-leaked-key"];
    await insist(await start(pair, 1, ...flags), "PUT", "stream-key", { key: "the-new-secret-key" });
    assert.equal(await keyOf(await start(pair, 0, ...flags)), "the-new-secret-key");
  });

  story("outlasts a disk that is restored along with its old flags", async (show, pair, at) => {
    await start(pair, 0, "--stream-key", "the-leaked-key");
    await pair.servers[0].stop("SIGKILL");
    cpSync(at("data0/api"), at("backup"), { recursive: true });
    await insist(await start(pair, 0, "--stream-key", "the-second-key"), "PUT", "stream-key", { key: "the-new-secret-key" });
    await pair.servers[0].stop("SIGKILL");
    cpSync(at("backup"), at("data0/api"), { recursive: true });
    assert.equal(await keyOf(await start(pair, 0, "--stream-key", "the-leaked-key")), "the-new-secret-key");
  });

  story("gives way to a new flag on an empty disk, and not to the old one", async (show, pair, at) => {
    await insist(await start(pair, 0, "--stream-key", "the-leaked-key"), "PUT", "stream-key", { key: "the-new-secret-key" });
    for (const [flag, expected] of [["the-leaked-key", "the-new-secret-key"], ["next-seasons-key", "next-seasons-key"]]) {
      await pair.servers[0].stop("SIGKILL");
      rmSync(at("data0"), { recursive: true });
      assert.equal(await keyOf(await start(pair, 0, "--stream-key", flag)), expected);
    }
  });

  story("outlasts a partner's older changes, which etcd has lost", async (show, pair, at) => {
    const first = await start(pair, 0);
    for (const title of ["Match 1", "Match 2", "Match 3"]) await insist(first, "PATCH", "page", { title });
    await insist(first, "PUT", "poster", PNG);
    await Promise.all([pair.servers[0].stop("SIGKILL"), pair.etcd.stop("SIGKILL")]);
    rmSync(at("etcd"), { recursive: true });
    pair.startEtcd();
    const second = await start(pair, 1);
    await insist(second, "PATCH", "page", { title: "The final" });
    for (const api of [await start(pair, 0), second]) {
      await keyOf(api);
      assert.deepEqual([(await api.get("page")).title, await api.get("poster")], ["The final", PNG]);
    }
  });

  story("keeps a server that was away from posting to a deleted webhook", async (show, pair, at) => {
    const first = await start(pair, 0);
    const receiver = await Receiver.start(show, first);
    await start(pair, 1);
    await pair.servers[1].stop("SIGKILL");
    writeFileSync(at("data1/api/webhook-test.json"), JSON.stringify([{ id: "waiting", body: "{}" }]));
    await insist(first, "DELETE", "webhooks/test");
    assert.deepEqual(await (await start(pair, 1)).get("webhooks"), { webhooks: [] });
    await sleep(300);
    assert.deepEqual(receiver.attempts.filter(({ headers }) => headers["webhook-id"] === "waiting"), []);
  });

  // Release 45bcb271 wrote these files and entries, and gave these answers.
  const released = JSON.parse(readFileSync(new URL("released_settings.json", import.meta.url)));
  for (const place of ["on disk", "in etcd"]) story(`that an earlier release stored ${place} reaches both servers`, async (show, pair, at) => {
    await pair.keygen.exited;
    for (const [path, bytes] of Object.entries(place === "on disk" ? released.files : { key: released.files.key })) {
      mkdirSync(dirname(at(path)), { recursive: true });
      writeFileSync(at(path), Buffer.from(bytes, "base64"));
    }
    // That release could blank the poster that its settings name.
    const isBlank = (key) => place === "on disk" && Buffer.from(key, "base64").includes("poster-");
    for (const { key, value } of released.etcd) await askEtcd(pair, "put", { key, value: isBlank(key) ? "" : value });
    for (const api of [await start(pair, 0, ...released.flags), await start(pair, 1, ...released.flags)]) {
      const webhooks = (await api.get("webhooks")).webhooks.map(({ name, url, secret }) => ({ name, url, secret }));
      assert.deepEqual({ page: await api.get("page"), key: await keyOf(api), webhooks }, released.answers);
      assert.deepEqual(await api.get("poster"), PNG);
      assert.deepEqual((await api.get("edges")).edges.map(({ name, drained }) => [name, drained]), [["oslo", true]]);
    }
  });
});
