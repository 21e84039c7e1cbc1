// A pool of edges behind a load balancer, run by a script that has only the pool's credential.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Agent, get as httpGet } from "node:http";
import { connect, createServer } from "node:net";
import { text } from "node:stream/consumers";
import { describe, it } from "node:test";

import { credentialFor, flowing, startViewer } from "./edges.mjs";
import { getJson, Show, sleep, until } from "./harness.mjs";

async function startShow(show, seconds, ...flags) {
  await show.makeClip("part.ts", 10);
  assert.equal(await show.ffmpeg(`-stream_loop ${seconds / 10} -i part.ts -c copy clip.ts`).exited, 0);
  await show.broadcast("--input", "clip.ts", "--no-port-mapping", ...flags);
}

function startReplica(show, credential, ...flags) {
  const host = show.newHost();
  const addresses = ["--listen", `${host}:7800`, "--web", `${host}:8080`, "--metrics", `${host}:9100`];
  const program = show.mixcast("edge", show.link, "--credential", credential, "--upload-kbps", 200_000, "--shards", 1, ...addresses, ...flags);
  const get = (path) => fetch(`http://${host}:9100/${path}`).then((answer) => answer.text(), () => "");
  const load = async () => Number((await get("metrics")).match(/^mixcast_edge_load_ratio (.+)/m)[1]);
  return Object.assign(program, { host, url: `http://${host}:8080/`, load, isReady: async () => (await get("readyz")) === "ready\n" });
}

// It balances connections, and never breaks one. It takes three probes to notice a change.
async function startBalancer(show, replicas) {
  const probes = new Map();
  const probing = setInterval(() => replicas.forEach(async (each) => probes.set(each, [await each.isReady(), ...(probes.get(each) ?? [])].slice(0, 3))), 700);
  let turn = 0;
  const server = createServer((player) => {
    const ready = replicas.filter((each) => probes.get(each)?.includes(true));
    const edge = connect(8080, ready[turn++ % ready.length].host);
    player.on("error", () => edge.destroy()).pipe(edge.on("error", () => player.destroy())).pipe(player);
  });
  await once(server.listen(8080, show.newHost()).unref(), "listening");
  show.atEnd(() => clearInterval(probing));
  await until("a replica is ready", () => [...probes.values()].flat().includes(true));
  return `http://${server.address().address}:8080/`;
}

// Like a browser, it asks again if a connection that it has kept turns out to be closed.
function download(url, agent) {
  return new Promise((resolve, reject) => {
    const request = httpGet(url, { agent }, (answer) => text(answer).then((body) => resolve({ status: answer.statusCode, body }), reject));
    request.on("error", (error) => (request.reusedSocket ? resolve(download(url, agent)) : reject(error)));
  });
}

// It gives up at the first failure. `stop()` resolves to the numbers of its chunks.
function startHlsPlayer(url) {
  let plays = true;
  const agent = new Agent({ keepAlive: true });
  const get = async (file) => {
    const { status, body } = await download(url + file, agent);
    assert.equal(status, 200, `${file}: ${body.slice(0, 100)}`);
    return body;
  };
  const play = async () => {
    const taken = [];
    for (; plays; await sleep(500)) {
      const playlist = await get("live.m3u8");
      const first = Number(playlist.match(/MEDIA-SEQUENCE:(\d+)/)[1]);
      for (const [index, name] of playlist.match(/^[^#].*\.ts$/gm).entries()) {
        if (first + index <= (taken.at(-1) ?? first + 1)) continue;
        await get(name);
        taken.push(first + index);
      }
    }
    return taken;
  };
  const played = play();
  played.catch(() => {});
  return { stop: () => ((plays = false), played) };
}

describe("a pool of edges", { concurrency: true }, () => {
  it("grows with its load, is replaced edge by edge, and shrinks, and nobody misses video", () =>
    Show.of(async (show) => {
      await startShow(show, 280, "--delay-ms", 4000);
      const pool = await credentialFor(show, "eu", "--pool");
      const replicas = [];
      let serial = 0;
      const grow = () => {
        const replica = startReplica(show, pool, "--replica", `r${++serial}`, "--viewers-per-shard", 5, "--drain-seconds", 600);
        replicas.push(replica);
        return until("the new replica is ready", replica.isReady, 60);
      };
      const shrink = async () => {
        assert.equal(await replicas[0].stop(), 0);
        replicas.shift();
      };
      const meanLoad = async () => (await Promise.all(replicas.map((each) => each.load()))).reduce((a, b) => a + b) / replicas.length;

      await grow();
      const url = await startBalancer(show, replicas);
      const players = [1, 2, 3].map(() => startHlsPlayer(url));
      const viewers = [1, 2, 3, 4].map((n) => startViewer(show, `viewer-${n}`));
      await until("the load calls for another replica", async () => (await meanLoad()) > 0.6);
      await grow();
      for (let old = 2; old > 0; --old) await grow().then(shrink);
      assert.deepEqual(replicas.map(({ child }) => child.spawnargs.find((word) => /^r\d$/.test(word))), ["r3", "r4"]);
      await Promise.all(viewers.slice(1).map(({ program }) => program.stop()));
      await until("the load has fallen", async () => (await meanLoad()) < 0.6);
      await shrink();

      for (const taken of await Promise.all(players.map((each) => each.stop()))) {
        assert.ok(taken.length > 10);
        assert.deepEqual(taken, taken.map((_, i) => taken[0] + i));
      }
      for (const viewer of viewers) assert.ok(viewer.of("played").length > 300);
      assert.deepEqual(viewers.flatMap((viewer) => viewer.of("skipped")), []);
    }));

  it("needs no tickets of its own, and is revoked replica by replica, or as a whole", () =>
    Show.of(async (show) => {
      await startShow(show, 90, "--tickets");
      const pool = await credentialFor(show, "eu", "--pool");
      const office = show.mixcast("edge-credential", "minted", "--from-pool", pool);
      assert.equal(await office.exited, 0, office.err);
      const [minted, named] = [startReplica(show, office.out), startReplica(show, pool)];
      for (const { url } of [minted, named]) await flowing(show, url, `ticket=${await show.ticket()}`);

      await credentialFor(show, "eu.minted", "--revoke", "--data", show.data);
      await minted.says(/has revoked the credential/);
      await flowing(show, named.url, `ticket=${await show.ticket()}`);
      await credentialFor(show, "eu", "--revoke", "--data", show.data);
      await named.says(/has revoked the credential/);
      assert.deepEqual([await minted.exited, await named.exited], [1, 1]);
    }));

  it("is ready before the event, ends a drain at a second signal, and has the page's protocol", () =>
    Show.of(async (show) => {
      await show.broadcast("--no-port-mapping", "--input", `udp://${show.origin}:9000`);
      const replica = startReplica(show, await credentialFor(show, "eu", "--pool"), "--drain-seconds", 600);
      await until("it is ready", replica.isReady);
      const { protocol } = await getJson(`${replica.url}${show.link.split("/").at(-1)}/event.json`);
      assert.match(readFileSync(new URL("../../web/event.js", import.meta.url), "utf8"), new RegExp(`const PROTOCOL = ${protocol};`));
      replica.child.kill();
      await until("it is not", async () => !(await replica.isReady()));
      assert.equal(await replica.stop(), 0);
    }));
});
