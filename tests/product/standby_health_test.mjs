// What two real servers say of themselves when etcd or the standby fails.
import assert from "node:assert/strict";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { getJson, MIXCAST, Show, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

test("an origin that loses its standby and etcd keeps its input, says why it is off the air, and obeys an order", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();
    const [acting, standby] = await pair.settled();
    await until("it relies on the standby", async () => !(await acting.room()).standby.one_disk);
    await pair.etcd.stop("SIGKILL");
    await standby.stop("SIGKILL");
    await acting.says(/Nothing is being published.*--force/);
    await until("the room says so", async () => (await acting.room()).standby.withheld);

    await succeeds(show.mixcast("handover", "--force", "--key", "key", `${pair.hosts[acting.index]}:7700`));
    await pair.plays();
    await until("it says that there is one disk", async () => (await acting.room()).standby.one_disk);
    await fetch(`${acting.control}end`, { method: "POST" });
    await acting.exited;
    await show.mixcast("archive", "export", "--data", `data${acting.index}`, "--accept-holes", "--out", "show.ts").exited;
    const [exported, sent] = [(await show.decode("show.ts")).video.slice(0, -5), (await show.decode("clip.ts")).video];
    const from = sent.indexOf(exported[0]);
    assert.deepEqual(exported, sent.slice(from, from + exported.length));
  }));

test("`mixcast origin` is healthy as a standby for as long as it could take over", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await show.makeClip("clip.ts", 90);
    const channel = (await succeeds(pair.keygen)).trim();
    const tracker = `${show.newHost()}:7000`;
    show.mixcast("tracker", "--channel", channel, "--listen", tracker);

    const health = async (host) => {
      const response = await fetch(`http://${host}:9700/healthz`);
      return `${response.status} ${await response.text()}`;
    };
    for (const [index, host] of pair.hosts.entries()) {
      const own = ["--key", "key", "--data", `data${index}`, "--listen", `${host}:7700`, "--metrics", `${host}:9700`, "--input", "-"];
      const others = ["--tracker", tracker, ...pair.hosts.flatMap((each) => ["--partner", `${each}:7700`]), "--etcd", pair.etcdUrl];
      const origin = show.mixcast("origin", ...own, ...others, "--upload-kbps", 10000);
      show.ffmpeg("-re -i clip.ts -c copy -f mpegts -", { stdio: ["ignore", origin.child.stdin, "pipe"] });
      await until(`server ${index} is healthy`, async () => (await health(host)).startsWith("200"));
    }
    // Each was named as its own partner too, as in the guide. With three servers, the terms would be 1, 2, 4.
    const handover = (...words) => show.mixcast("handover", "--key", "key", ...words);
    for (const term of [2, 3]) {
      await until("both are healthy", async () => (await Promise.all(pair.hosts.map(health))).every((each) => each.startsWith("200")));
      const command = handover(`${pair.hosts[0]}:7700`);
      await succeeds(command);
      assert.match(command.err, new RegExp(`term ${term}`));
    }
    assert.notEqual(await handover("--force", `${pair.hosts[0]}:7700`).exited, 0, "it is on air already");
    await until("the standby is healthy again", async () => (await health(pair.hosts[1])).startsWith("200"));

    const etcd = async (method, body) => (await fetch(`${pair.etcdUrl}/v3/maintenance/${method}`, { method: "POST", body: JSON.stringify(body) })).json();
    await etcd("alarm", { action: "ACTIVATE", alarm: "NOSPACE", memberID: (await etcd("status", {})).header.member_id });
    await until("a full etcd makes the standby unhealthy", async () => /^503 .*space exceeded/.test(await health(pair.hosts[1])));

    await pair.etcd.stop("SIGKILL");
    await until("the standby says why it is not", async () => /^503 .*etcd does not answer/.test(await health(pair.hosts[1])));
    assert.match(await health(pair.hosts[0]), /^200/);
  }));

test("a standby is unhealthy as soon as it could not take over", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await show.makeClip("clip.ts", 90, 30, pair.rate);
    for (const [index, host] of pair.hosts.entries()) await pair.start(index, "--metrics", `${host}:9700`);
    pair.feed(pair.hosts);
    const [, standby] = await pair.settled();
    const health = async () => (await fetch(`http://${pair.hosts[standby.index]}:9700/healthz`)).status;
    await until("it is healthy", async () => (await health()) === 200);

    const said = standby.err.length;
    await pair.etcd.stop("SIGKILL");
    await until("it is not", async () => (await health()) === 503);
    assert.doesNotMatch(standby.err.slice(said), /no failover: etcd/i, "the badge and the terminal wait five seconds more");
  }));

test("the show's last seconds, which only one standby got, are in every server's export", () =>
  Show.of(async (show) => {
    const pair = new Pair(show, "http", 3);
    pair.startEtcd();
    await pair.open();
    const [acting, standby] = await pair.settled();
    await Promise.all([pair.etcd.stop("SIGKILL"), pair.encoder.stop("SIGKILL")]);
    await show.makeClip("tail.ts", 14, 15);
    await succeeds(show.ffmpeg(`-re -i tail.ts -c copy -f mpegts udp://${pair.hosts[standby.index]}:5000?pkt_size=1316`));
    await fetch(`${acting.control}end`, { method: "POST" });
    const late = (await show.decode("tail.ts")).video.at(-45);
    for (const server of pair.servers) {
      await succeeds(server);
      await succeeds(show.mixcast("archive", "export", "--data", `data${server.index}`, "--event", "last", "--out", `${server.index}.mkv`));
      assert.ok((await show.decode(`${server.index}.mkv`)).video.includes(late), `server ${server.index}`);
    }
  }));

test("a standby whose disk hangs before the show says so", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    const acting = await pair.start(0);
    await until("it acts", async () => (await acting.room()).standby?.acting);
    const hanging = show.preload(`int fdatasync(int fd) { while (!access("hung", F_OK)) usleep(10000); return syscall(SYS_fdatasync, fd); }`);
    show.enter = ["env", hanging, "ASAN_OPTIONS=verify_asan_link_order=0"];
    const standby = await pair.start(1);
    const blames = (what) => until(`it blames its ${what}`, async () => (await standby.room()).standby?.no_failover?.includes(what));
    await blames("input");
    writeFileSync(join(show.folder, "hung"), "");
    await blames("disk");
    rmSync(join(show.folder, "hung"));
    await blames("input");
  }));

test("an End that SIGTERM follows at once is stored", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 30);
    const origin = await show.broadcast("--input", "clip.ts");
    await origin.says(/video is coming in/);
    await show.endEvent();
    await origin.stop("SIGTERM");
    assert.ok(readdirSync(resolve(show.folder, show.data)).some((name) => name.endsWith(".end")));
  }));

test("an origin that is stopped as soon as it says Ended leaves neither archive in doubt about the other", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();
    const [acting] = await pair.settled();
    await pair.encoder.stop("SIGKILL");
    await setTimeout(1500);
    pair.feed(pair.hosts);
    await pair.plays();
    await fetch(`${acting.control}end`, { method: "POST" });
    const hasEnded = async () => (await acting.room().catch(() => ({ state: "ended" }))).state === "ended";
    await until("it says so", hasEnded);
    await acting.stop("SIGTERM");
    for (const index of [0, 1]) {
      const exported = show.mixcast("archive", "export", "--data", `data${index}`, "--out", `show${index}.ts`);
      assert.equal(await exported.exited, 0, exported.err);
      assert.doesNotMatch(exported.err, /published more|has not copied|as far as segment/);
    }
  }));

// With etcd, server 1 follows its partner into the next event. Without, it goes on resting.
async function partnerBeginsTheNextEvent(show, { losesEtcd }) {
  show.atEventEnd = [];
  const pair = new Pair(show);
  pair.startEtcd();
  const direct = pair.etcdUrl;
  const gate = show.newHost();
  const forward = `(s) => stream.pipeline(s, net.connect(2379, "${pair.etcdHost}").setNoDelay(), s.setNoDelay(), () => {})`;
  const line = show.run("node", ["-e", `net.createServer(${forward}).listen(2379, "${gate}")`]);
  pair.etcdUrl = `http://${gate}:2379`;
  await pair.open();
  await fetch(`${(await pair.settled())[0].control}end`, { method: "POST" });
  for (const server of pair.servers) await server.says(/tells latecomers/);
  if (losesEtcd) await line.stop();
  pair.etcdUrl = direct;
  const exports = (event) => show.run("sh", ["-c", `${MIXCAST} archive export --data data1 --event ${event} > out.ts`]).exited;
  assert.equal(await exports("last"), 0);

  await pair.servers[0].stop();
  await pair.start(0);
  const hasNoted = () => readdirSync(join(show.folder, "data1")).some((name) => name.endsWith(".reached"));
  const hasFollowed = () => !losesEtcd && /tells latecomers[^]*is publishing/.test(pair.servers[1].err);
  await until("it has heard of the next event", () => hasNoted() || hasFollowed());
  const beginning = () => readFileSync(join(show.folder, "out.ts")).subarray(0, 10_000);
  const last = (await exports("last")) === 0 ? beginning() : null; // It may have copied the next event by now.
  assert.equal(await exports("1"), 0);
  const first = beginning();
  assert.notDeepEqual(last, first);
  await until("it exports the next event as the last", async () => (await exports("last")) === 0);
  assert.notDeepEqual(beginning(), first);

  const site = () => getJson(`http://${pair.hosts[1]}:7700/${show.link.slice(-64)}/event.json`);
  await until("its page is told that an event is on", async () => (await site()).ended === false);
  await show.endEvent();
  await until("and that this has ended too", async () => (await site()).ended);
}

for (const losesEtcd of [true, false]) {
  test(`a server that only tells latecomers does not take its own last event for the last, ${losesEtcd ? "without" : "with"} etcd`, () =>
    Show.of((show) => partnerBeginsTheNextEvent(show, { losesEtcd })));
}

test("a server that would drop the event's tickets is not ready to take over", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await show.makeClip("clip.ts", 90);
    const acting = await pair.start(0, "--tickets");
    await until("it acts", async () => (await acting.room()).standby?.acting);
    const standby = await pair.start(1);
    pair.feed(pair.hosts);
    for (const server of pair.servers) await until("it says why", async () => (await server.room()).standby?.no_failover?.includes("--tickets"));
    await acting.stop("SIGKILL");
    await standby.says(/No fit server.*would open the event to all/);
    assert.equal((await standby.room()).standby.acting, false);
  }));
