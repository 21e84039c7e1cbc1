// Strangers attack every open port of a running event, and the show goes on (docs/security.md).
// `make siege` runs each attack by itself, from one address and then from sixteen. `make test` runs most, in two groups.
import assert from "node:assert/strict";
import { execFileSync, execSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { readFileSync } from "node:fs";
import { get } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { hasWasm, openPage } from "./browser.mjs";
import { credentialFor } from "./edges.mjs";
import { MIXCAST, Show, sleep, until } from "./harness.mjs";
import { Internet, isolate, skip } from "./internet.mjs";
import { assertDurable, assertPromisesTo, recordEvents } from "./promises.mjs";

if (!hasWasm) skip("the viewer for browsers is not built; `make` builds it");
isolate();

const ATTACKS = ["dtls", "stun", "idlers", "hoarders", "streams", "rtmp", "srt"];
const AT_EDGE = ["dtls", "stun", "idlers", "hoarders", "streams"]; // All at once, with an edge in the relay's place.
const INSIDERS = ["links", "leads", "channels", "calls", "requests", "forgers"]; // insider.cpp has these, and attacks.mjs all others.
// What an attack needs of the event.
const NARROW = { uplinkKbps: 10_000 };
const SETTINGS = { downloaders: NARROW, crowd: NARROW, requests: NARROW, forgers: NARROW, tickets: { tickets: true }, partners: { standby: true } };
const DELAY_MS = 2500;
const MOST_GROWTH_MB = 64;
const [RELAY, CARRIER, THIRD_PARTY, STANDBY] = [2, 3, 4, 5].map((n) => `198.51.100.${n}`);
const [LATECOMER, ...VIEWERS] = [9, 10, 11, 12, 13].map((n) => `198.51.100.${n}`);
// AddressSanitizer holds freed memory back.
const measuresMemory = !readFileSync(MIXCAST).includes("__asan_init");

const ATTACKER = fileURLToPath(new URL("attacks.mjs", import.meta.url));
const addresses = (count) => Array.from({ length: count }, (_, n) => `203.0.113.${n + 1}`);
const megabytes = (pid, field) => readFileSync(`/proc/${pid}/status`, "utf8").match(`${field}:\\s+(\\d+)`)[1] / 1024;
const isLive = (page) => until("the page plays", async () => (await page.getAttribute("body", "data-state")) === "live");

// An event with a real encoder that is 40 ms away, a relay and native viewers.
class Event {
  static async open(show, { uplinkKbps, tickets = false, standby = false, edge = false } = {}) {
    const internet = new Internet(show, { roundTripMs: 40, loss: 0 });
    execSync("for net in 198.51.100 203.0.113; do ip route replace local $net.0/24 dev lo; done");
    execSync("ip route replace local 100.64.0.0/10 dev lo"); // For the forgers.
    const server = await internet.home({ nat: "none", uplinkKbps });
    await show.makeClip("clip.ts", 10);
    const event = Object.assign(new Event(), { show, internet, tickets, edge, studio: await internet.home(), record: recordEvents(show, "origin") });
    const flags = ["--input", `rtmp://${server.ip}:1935`, "--input", `srt://${server.ip}:8890`, "--delay-ms", DELAY_MS];
    if (uplinkKbps) flags.push("--upload-kbps", uplinkKbps);
    if (tickets) flags.push("--tickets");
    if (standby) flags.push(...(await event.#prepareStandby()), "--partner", `${STANDBY}:7700`);
    Object.assign(show, { origin: server.ip, enter: server.enter });
    event.origin = await show.broadcast(...flags, "--events", event.record.path);
    await event.reconnectEncoder("rtmp");
    show.enter = [];
    const relay = ["--listen", `${RELAY}:7000`, "--upload-kbps", 20_000, "--web", `${RELAY}:8080`];
    if (edge) relay.push("--shards", 1, "--credential", await credentialFor(show, "edge"));
    event.relay = show.mixcast(edge ? "edge" : "relay", show.link, ...relay, ...(await event.#ticketFlags("--relay")));
    event.viewers = await Promise.all(VIEWERS.map((ip) => event.join(ip)));
    await until("all play", () => event.viewers.every((viewer) => viewer.of("played").length > 30));
    await until("the relay lists enough chunks to serve HLS", async () => (await fetch(`http://${RELAY}:8080/live.m3u8?ticket=${tickets ? await show.ticket() : ""}`)).ok);
    return event;
  }

  get channel() {
    return this.show.link.match(/[0-9a-f]{64}/)[0];
  }

  async #ticketFlags(...flags) {
    return this.tickets ? ["--ticket", await this.show.ticket(...flags)] : [];
  }

  async join(ip) {
    const event = ["--channel", this.channel, "--tracker", `${this.show.origin}:7700`, ...(await this.#ticketFlags())];
    const viewer = Object.assign(recordEvents(this.show, ip), { output: join(this.show.folder, `${ip}.ts`) });
    viewer.program = this.show.mixcast("view", ...event, "--listen", `${ip}:7000`, "--output", viewer.output, "--events", viewer.path);
    return viewer;
  }

  // Returns the flags that both partners have.
  async #prepareStandby() {
    const etcd = `http://${STANDBY}:2379`;
    this.show.run("etcd", ["--data-dir", "etcd", "--listen-client-urls", etcd, "--advertise-client-urls", etcd]);
    await this.show.mixcast("keygen", "--out", "key").exited;
    return (this.partnerFlags = ["--key", "key", "--etcd", etcd]);
  }

  async assertStandbyCopies() {
    const own = ["--data", "copy", "--listen", `${STANDBY}:7700`, "--control", `${STANDBY}:8701`, "--input", `udp://${STANDBY}:5000`];
    this.show.mixcast("broadcast", ...own, ...this.partnerFlags, "--delay-ms", DELAY_MS, "--partner", `${this.show.origin}:7700`);
    const wanted = this.record.of("published");
    await until("the standby has a copy", () => {
      const copy = execFileSync(MIXCAST, ["archive", "list", "--data", "copy"], { cwd: this.show.folder, stdio: "pipe" });
      return wanted.every(({ sha256 }) => copy.includes(sha256));
    });
  }

  insider(name, ...sites) {
    const program = join(process.env.MIXCAST_BUILD, "tests/insider");
    return this.show.run(program, [name, this.channel, `${this.show.origin}:7700`, `198.51.100.${100 + INSIDERS.indexOf(name)}`, ...sites]);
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
    const link = this.tickets ? await this.show.ticket("--link", this.show.page) : this.show.page;
    const page = await openPage(this.show, link, { home: await this.internet.home() });
    await isLive(page);
    return Object.assign(page, { liveAfterMs: Math.round(await page.evaluate(() => performance.now())) });
  }
}

// 300 fans behind one address, twenty at a time.
async function assertCarrierLoads(url) {
  const load = () =>
    new Promise((resolve, reject) => {
      get(url, { localAddress: CARRIER, agent: false }, (response) => resolve(response.resume().statusCode)).on("error", (error) => reject(new Error(`${url}: ${error.message}`)));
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

async function assertGetIn(event, who, ...sites) {
  const fans = event.insider(who, ...sites);
  assert.equal(await fans.exited, 0, fans.out + fans.err);
}

async function assertTicketOpensPlaylist(show) {
  assert.equal((await fetch(`http://${RELAY}:8080/live.m3u8?ticket=${await show.ticket()}`)).status, 200);
}

// Returns what it measured.
async function besiege(event, attacks, siteCount) {
  const { show } = event;
  const sites = addresses(siteCount);
  const targets = JSON.stringify({ origin: show.origin, relay: RELAY, viewer: VIEWERS[0], channel: event.channel, atEdge: event.edge, ticket: event.tickets && (await show.ticket()) });
  const attackers = [];
  const report = ({ out }) => JSON.parse(out.trim().split("\n").at(-1));
  const doneBy = (name) => report(attackers[attacks.indexOf(name)]).done;
  for (const name of attacks) {
    attackers.push(INSIDERS.includes(name) ? event.insider(name, ...sites) : show.run("node", [ATTACKER, name, targets, ...sites]));
    if (name === "channels") await until("all channels are taken", () => doneBy(name) === 1000 * siteCount, 200);
  }
  await sleep(4000);

  // As each fan's page does. It shows that the address is no forgery.
  if (attacks.includes("forgers")) await assertCarrierLoads(`http://${show.origin}:7700/${event.channel}/event.json`);
  const began = Date.now();
  event.viewers.push(await event.join(LATECOMER));
  const [fan] = await Promise.all([
    event.newFan(),
    event.reconnectEncoder(attacks.includes("rtmp") ? "rtmp" : "srt"),
    assertCarrierLoads(`http://${show.origin}:7700/`),
    ...(event.tickets ? [assertTicketOpensPlaylist(show)] : [assertCarrierLoads(`http://${RELAY}:8080/live.m3u8`), assertGetIn(event, "carrier", CARRIER)]),
    attacks.includes("links") && assertGetIn(event, "newcomers", ...Array.from({ length: 10 }, (_, n) => `198.51.100.${20 + n}`)),
    ...[[show.origin, 7700], [RELAY, 7000], [VIEWERS[0], 7000]].map((target) => assertAnswersChecks(...target)),
    event.partnerFlags && event.assertStandbyCopies(),
  ]);
  if (attacks.includes("calls")) await until("the fan has answered a call", () => doneBy("calls") > 0);
  await sleep(Math.max(0, began + 8000 - Date.now()));
  await fan.context().browser().close();

  for (const attacker of attackers) assert.equal(await attacker.stop(), "SIGTERM", attacker.err);
  return { traffic: attackers.map(report), liveAfterMs: fan.liveAfterMs };
}

function siege(attacks, siteCount, settings = {}) {
  return (t) =>
    Show.of(async (show) => {
      const event = await Event.open(show, Object.assign({}, settings, ...attacks.map((name) => SETTINGS[name])));
      const processes = Object.entries(event.processes).map(([name, pid]) => ({ name, pid, before: megabytes(pid, "VmRSS") }));
      const { traffic, liveAfterMs } = await besiege(event, attacks, siteCount);
      const growth = processes.map(({ name, pid, before }) => [name, Math.round(megabytes(pid, "VmHWM") - before)]);
      const [{ began, of }] = event.viewers.slice(-1);
      t.diagnostic(`growth in MB: ${growth.join(" ")}; traffic: ${JSON.stringify(traffic)}`);
      t.diagnostic(`a new page played after ${liveAfterMs} ms, a native viewer after ${of("played")[0]?.at - began}`);
      for (const [name, grown] of measuresMemory ? growth : []) assert.ok(grown <= MOST_GROWTH_MB, `${name} grew by ${grown} MB`);
      for (const { sent, got, done } of traffic) assert.ok(got <= 3 * sent && done !== 0, `${sent} bytes drew ${got}, with ${done} successes`);
      traffic.forEach(({ sent, connections, done }, n) => assert.ok(sent > 0 || connections > 0 || done > 0, `${attacks[n]} never happened`));

      const end = Date.now() + 6000; // So that all that was published under attack is due.
      await sleep(7000);
      const shares = event.viewers.map((viewer) => assertPromisesTo(viewer, event.record, DELAY_MS, end));
      t.diagnostic(`on time: ${shares.map((share) => share.toFixed(4))}`);
      assertDurable(show, event.record);
      assert.match(event.origin.err, /watch page is served without TLS/);
    });
}

if (process.env.SIEGE) {
  const all = new Set([...ATTACKS, ...INSIDERS, ...Object.keys(SETTINGS), "channels+dtls"]);
  all.add("edge");
  for (const name of process.env.SIEGE === "all" ? all : process.env.SIEGE.split(" ")) {
    for (const sites of [1, 16]) {
      const todo = name === "channels+dtls" && sites === 16 && "a known issue, and so expected to fail";
      test(`${name} from ${sites} of the strangers' addresses`, { todo }, name === "edge" ? siege(AT_EDGE, sites, { edge: true }) : siege(name.split("+"), sites));
    }
  }
} else {
  test("strangers attack all ports at once, from sixteen addresses", siege(ATTACKS, 16));
  test("so do hosts that have the link, while others download the page", siege(["links", "leads", "crowd"], 16));
}

// With nobody on stage, each caller gets as far as the check of its passphrase.
test("SRT callers before the show hold little, and the encoder gets in", (t) =>
  Show.of(async (show) => {
    execSync("ip link set lo up; ip route replace local 203.0.113.0/24 dev lo");
    await show.makeClip("clip.ts", 10);
    const origin = await show.broadcast("--input", `srt://${show.origin}:8890`, "--events", "events");
    const ingest = execSync(`pgrep -P ${origin.child.pid}`).toString().trim();
    const before = megabytes(ingest, "VmRSS");
    show.run("node", [ATTACKER, "srt", JSON.stringify({ origin: show.origin }), ...addresses(16)]);
    await sleep(5000);
    show.ffmpeg(`-re -i clip.ts -c copy -f mpegts ${await origin.printed("SRT address")}`);
    await until("the encoder is on", () => readFileSync(join(show.folder, "events")).includes("published"));
    const grown = Math.round(megabytes(ingest, "VmHWM") - before);
    t.diagnostic(`growth in MB: ${grown}`);
    assert.ok(!measuresMemory || grown <= MOST_GROWTH_MB);
  }));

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
