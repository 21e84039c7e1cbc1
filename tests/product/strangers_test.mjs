// Strangers attack every open port of a running event, and the show goes on (docs/security.md).
// `make siege` runs each attack by itself, from one address and then from sixteen. `make test` runs them at once.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { readFileSync } from "node:fs";
import { get } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { hasWasm, openPage } from "./browser.mjs";
import { MIXCAST, Show, sleep, until } from "./harness.mjs";
import { Internet, isolate, skip } from "./internet.mjs";
import { assertDurable, assertPromisesTo, recordEvents } from "./promises.mjs";

if (!hasWasm) skip("the viewer for browsers is not built; `make` builds it");
isolate();

const ATTACKS = ["dtls", "stun", "idlers", "hoarders", "websockets", "rtmp", "srt"];
const DELAY_MS = 2500;
const MOST_GROWTH_MB = 64;
const [RELAY, CARRIER, THIRD_PARTY] = ["198.51.100.2", "198.51.100.3", "198.51.100.4"];
const VIEWERS = [10, 11, 12, 13].map((n) => `198.51.100.${n}`);
// AddressSanitizer holds freed memory back.
const measuresMemory = !readFileSync(MIXCAST).includes("__asan_init");

const megabytes = (pid, field) => readFileSync(`/proc/${pid}/status`, "utf8").match(`${field}:\\s+(\\d+)`)[1] / 1024;
const isLive = (page) => until("the page plays", async () => (await page.getAttribute("body", "data-state")) === "live");

// An event with a real encoder that is 40 ms away, a relay and native viewers.
class Event {
  static async open(show) {
    const internet = new Internet(show, { roundTripMs: 40, loss: 0 });
    execSync("for net in 198.51.100 203.0.113; do ip route replace local $net.0/24 dev lo; done");
    const server = await internet.home({ nat: "none" });
    Object.assign(show, { origin: server.ip, enter: server.enter });
    await show.makeClip("clip.ts", 10);
    const event = Object.assign(new Event(), { show, internet, studio: await internet.home(), record: recordEvents(show, "origin") });
    const inputs = ["--input", `rtmp://${server.ip}:1935`, "--input", `srt://${server.ip}:8890`];
    event.origin = await show.broadcast(...inputs, "--delay-ms", DELAY_MS, "--events", event.record.path);
    await event.reconnectEncoder("rtmp");
    show.enter = [];
    event.relay = show.mixcast("relay", show.link, "--listen", `${RELAY}:7000`, "--upload-kbps", 20_000, "--web", `${RELAY}:8080`);
    event.viewers = VIEWERS.map((ip) => event.#join(ip));
    await until("all play", () => event.viewers.every((viewer) => viewer.of("played").length > 30));
    return event;
  }

  #join(ip) {
    const viewer = Object.assign(recordEvents(this.show, ip), { output: join(this.show.folder, `${ip}.ts`) });
    const event = ["--channel", this.show.link.match(/[0-9a-f]{64}/)[0], "--tracker", `${this.show.origin}:7700`];
    viewer.program = this.show.mixcast("view", ...event, "--listen", `${ip}:7000`, "--output", viewer.output, "--events", viewer.path);
    return viewer;
  }

  // It has one try.
  async reconnectEncoder(protocol) {
    const [server, key, srt] = await Promise.all(["OBS server", "OBS stream key", "SRT address"].map((label) => this.origin.printed(label)));
    await this.encoder?.stop();
    await sleep(600); // An SRT caller is refused until its predecessor falters.
    const before = this.record.lines.length;
    const target = protocol === "srt" ? `mpegts ${srt}` : `flv ${server}/${key}`;
    const words = `ffmpeg -nostdin -v error -re -stream_loop -1 -i clip.ts -c copy -f ${target}`.split(" ");
    this.encoder = this.show.run("env", [...this.studio.enter, ...words]);
    await until("the encoder is on", () => this.encoder.child.exitCode !== null || this.record.lines.length > before + 30);
    assert.equal(this.encoder.child.exitCode, null, `the encoder was kept out: ${this.encoder.err}`);
  }

  get processes() {
    const { pid } = this.origin.child;
    const ingest = execSync(`pgrep -P ${pid}`).toString().trim();
    return { origin: pid, ingest, relay: this.relay.child.pid, viewer: this.viewers[0].program.child.pid };
  }

  async newFan() {
    const page = await openPage(this.show, this.show.page, { home: await this.internet.home() });
    await isLive(page);
    return page;
  }
}

// 300 fans behind one address, twenty at a time.
async function assertCarrierLoads(url) {
  const load = () =>
    new Promise((resolve, reject) => {
      get(url, { localAddress: CARRIER, agent: false }, (response) => resolve(response.resume().statusCode)).on("error", reject);
    });
  for (let round = 0; round < 15; ++round) assert.deepEqual(await Promise.all(Array.from({ length: 20 }, load)), Array(20).fill(200));
}

async function assertAnswersChecks(host, port) {
  const check = Buffer.concat([Buffer.from("0001003c2112a442", "hex"), Buffer.alloc(12), Buffer.from([0, 6, 0, 56]), Buffer.alloc(56)]);
  const socket = createSocket("udp4").bind(0, CARRIER).unref();
  let answers = 0;
  socket.on("message", () => ++answers);
  for (let n = 0; n < 10; ++n, await sleep(200)) socket.send(check, port, host);
  await until(`${host} has answered 9 of 10 checks`, () => answers >= 9, 3);
  socket.close();
}

// Returns what it measured.
async function besiege(event, attacks, siteCount) {
  const { show } = event;
  const sites = Array.from({ length: siteCount }, (_, n) => `203.0.113.${n + 1}`);
  const targets = JSON.stringify({ origin: show.origin, relay: RELAY, viewer: VIEWERS[0] });
  const script = fileURLToPath(new URL("attacks.mjs", import.meta.url));
  const attackers = attacks.map((name) => show.run("node", [script, name, targets, ...sites]));
  const began = Date.now();
  await sleep(4000);

  const [fan] = await Promise.all([
    event.newFan(),
    event.reconnectEncoder(attacks.includes("rtmp") ? "rtmp" : "srt"),
    assertCarrierLoads(`http://${show.origin}:7700/`),
    assertCarrierLoads(`http://${RELAY}:8080/live.m3u8`),
    ...[[show.origin, 7700], [RELAY, 7000], [VIEWERS[0], 7000]].map((target) => assertAnswersChecks(...target)),
  ]);
  await sleep(Math.max(0, began + 12_000 - Date.now()));
  await fan.context().browser().close();

  for (const attacker of attackers) assert.equal(await attacker.stop(), "SIGTERM", attacker.err);
  return attackers.map(({ out }) => JSON.parse(out.trim().split("\n").at(-1)));
}

function siege(rounds, siteCount) {
  return (t) =>
    Show.of(async (show) => {
      const event = await Event.open(show);
      const processes = Object.entries(event.processes).map(([name, pid]) => ({ name, pid, before: megabytes(pid, "VmRSS") }));
      for (const attacks of rounds) {
        const traffic = await besiege(event, attacks, siteCount);
        const growth = processes.map(({ name, pid, before }) => [name, Math.round(megabytes(pid, "VmHWM") - before)]);
        t.diagnostic(`after ${attacks}: most growth so far in MB ${growth.join(" ")}`);
        for (const [name, grown] of measuresMemory ? growth : []) assert.ok(grown <= MOST_GROWTH_MB, `${name} grew by ${grown} MB`);
        for (const { sent, got } of traffic) assert.ok(got <= 3 * sent, `${sent} bytes drew ${got}`);
      }
      const end = Date.now() + 6000; // So that all that was published under attack is due.
      await sleep(7000);
      const shares = event.viewers.map((viewer) => assertPromisesTo(viewer, event.record, DELAY_MS, end));
      t.diagnostic(`on time: ${shares.map((share) => share.toFixed(4))}`);
      assertDurable(show, event.record);
      assert.match(event.origin.err, /watch page is served without TLS/);
    });
}

if (process.env.SIEGE) {
  const rounds = process.env.SIEGE === "all" ? ATTACKS : process.env.SIEGE.split(" ");
  for (const sites of [1, 16]) test(`each attack from ${sites} of the strangers' addresses`, siege(rounds.map((name) => [name]), sites));
} else {
  test("all attacks at once, from sixteen addresses", siege([ATTACKS], 16));
}

test("a page whose calls name a third party makes no fan send anything there", () =>
  Show.of(async (show) => {
    const event = await Event.open(show);
    let aimed = 0;
    const victim = createSocket("udp4").on("message", (bytes) => (aimed += bytes.length));
    victim.bind(6060, THIRD_PARTY).unref();
    const fan = await event.newFan();

    const home = await event.internet.home();
    const attacker = await openPage(show, "about:blank", { home });
    await attacker.addInitScript((host) => {
      const { get } = Object.getOwnPropertyDescriptor(RTCPeerConnection.prototype, "localDescription");
      Object.defineProperty(RTCPeerConnection.prototype, "localDescription", {
        get() {
          return { sdp: `${get.call(this).sdp}a=candidate:9 1 udp 9 ${host} 6060 typ srflx\r\n` };
        },
      });
    }, THIRD_PARTY);
    await attacker.goto(show.page);
    const hosts = 3 + VIEWERS.length; // The origin, the relay and the other page too.
    await until("the fan has taken its call", () => fan.evaluate((all) => window.peer.status.neighbors === all, hosts));
    await sleep(1000);
    assert.equal(aimed, 0);
  }));
