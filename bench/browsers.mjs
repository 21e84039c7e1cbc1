// An audience of real Chromiums and no native viewer. Each is behind its own NAT, with an uplink of 1 to 8 Mbit/s,
// 80 ms from all others and with 0.5% loss. The origin has 10 Mbit/s. Every minute a fifth of the audience is
// replaced: half of those close the tab, and half crash. A viewer needs about a third of a core.
//
//   [VIEWERS=40] [RUN_S=120] [ROUND_TRIP_MS=80] [LOSS=0.005] [PHONES=0] [TOLD_KBPS=10000] [DELAY_MS=N] [OUT=FILE] \
//     [NET=1] [NET_DIES_S=N] tests/product/run build bench/browsers.mjs
//
// PHONES is the share that uploads nothing, and TOLD_KBPS what the origin is told of its uplink. NET adds a safety net,
// a relay behind nginx, and NET_DIES_S kills both that far into the run.
//
// It exits with 0 when every promise held, 1 when one broke, and 2 when one broke on a machine that was short of CPU, which proves nothing.
import { writeFileSync } from "node:fs";

import { launchChromium, pictureAge } from "../tests/product/browser.mjs";
import { startCache } from "../tests/product/cache.mjs";
import { Show, sleep, until } from "../tests/product/harness.mjs";
import { Internet, isolate } from "../tests/product/internet.mjs";
import { installProbe } from "../tests/product/probe.mjs";
import { published, tapVideo } from "./browsers/fingerprints.mjs";
import { judge, percentile } from "./browsers/judge.mjs";
import { cpuSeconds, processesIn, pssMegabytes, watchMachine } from "./browsers/usage.mjs";

isolate();

const { VIEWERS = 40, RUN_S = 120, ROUND_TRIP_MS = 80, LOSS = 0.005, PHONES = 0, TOLD_KBPS = 10_000, DELAY_MS, OUT } = process.env;
const { NET, NET_DIES_S } = process.env;
const SHOWING_EVERY = 5; // The others decode no video.
const JOIN_INTERVAL_MS = 500;

// The relay gives the mesh no more than a good home does.
async function startNet(show, home) {
  show.enter = home.enter;
  const relay = show.mixcast("relay", show.link, "--listen", `${home.ip}:7000`, "--upload-kbps", 8000, "--web", "127.0.0.1:8080");
  const cache = await startCache(show, { listen: `${home.ip}:8081`, relay: "127.0.0.1:8080" });
  return { sentBytes: home.sentBytes, kill: () => [relay, cache].forEach((program) => program.stop("SIGKILL")) };
}

async function startOrigin(show, internet) {
  const encode = "-f lavfi -i testsrc2=size=960x540:rate=30,noise=alls=6 -f lavfi -i sine -t 10 -c:v libx264 -preset veryfast";
  await show.ffmpeg(`${encode} -tune zerolatency -g 60 -b:v 2200k -maxrate 2200k -bufsize 1100k -c:a aac clip.flv`).exited;
  // The page is the same for every event, so another broadcast stands in for a web host.
  const host = await internet.home({ nat: "none" });
  show.enter = host.enter;
  const page = await show.mixcast("broadcast", "--data", "web-host", "--public", host.ip).printed("Link to share");

  const server = await internet.home({ nat: "none", uplinkKbps: 10_000 });
  Object.assign(show, { origin: server.ip, enter: server.enter });
  const flags = ["--web-url", page.split("#")[0], "--upload-kbps", TOLD_KBPS, ...(DELAY_MS ? ["--delay-ms", DELAY_MS] : [])];
  const netHome = NET && (await internet.home({ nat: "none" }));
  if (NET) flags.push("--safety-net", `http://${netHome.ip}:8081`, "--relay", netHome.ip);
  const origin = await show.broadcast("--input", "-", ...flags);
  show.ffmpeg("-re -stream_loop -1 -i clip.flv -c copy -muxdelay 0 -pes_payload_size 0 -f mpegts -flush_packets 1 -", { stdio: ["ignore", origin.child.stdin, "pipe"] });
  return { ...server, net: NET && (await startNet(show, netHome)) };
}

class Seat {
  constructor(show, home, uplinkKbps, phone) {
    Object.assign(this, { show, home, uplinkKbps, phone });
  }

  async prepare() {
    this.browser ??= await launchChromium(this.show, this.home);
    this.page = await this.browser.newPage();
    await installProbe(this.page);
    await tapVideo(this.page);
  }

  async join(showing) {
    const { page, show } = this;
    const link = `${show.page}${NET ? "&" : "?"}events${this.phone ? "&upload_kbps=0" : ""}`;
    const life = (this.life = { uplinkKbps: this.phone ? 0 : this.uplinkKbps, showing, openedAt: Date.now() });
    const record = () => window.peer.addEventListener("event", ({ detail }) => (window.events ??= []).push(detail));
    if (showing) {
      // The page makes its viewer only behind the first picture.
      await page.addInitScript(`Object.defineProperty(window, "peer", { get: () => window.viewer, set: (peer) => ((window.viewer = peer), (${record})()) })`);
      await page.goto(link, { waitUntil: "domcontentloaded" });
      until("it shows a picture", async () => (await pictureAge(page)) !== null).then(() => (life.pictureAt = Date.now()), () => {});
    } else {
      await page.goto(new URL("style.css", show.page).href);
      await page.evaluate(async ([link, maxUploadKbps]) => {
        const { parseLink, Peer } = await import("/peer.js");
        window.peer = new Peer(parseLink(link), { maxUploadKbps, logEvents: true, waitingSince: performance.timeOrigin });
        const drain = () => window.peer.openVideo().pipeTo(new WritableStream()).then(drain);
        window.peer.addEventListener("status", drain, { once: true });
      }, [link, this.phone ? 0 : undefined]);
      await page.evaluate(record);
    }
    life.cpuFrom = { at: Date.now(), seconds: cpuSeconds(processesIn(this.home)) };
  }

  async finish() {
    const { life } = this;
    const processes = processesIn(this.home);
    life.endedAt = Date.now();
    life.cpuPercent = (1e5 * (cpuSeconds(processes) - life.cpuFrom.seconds)) / (life.endedAt - life.cpuFrom.at);
    Object.assign(life, await this.page.evaluate(() => ({ events: window.events ?? [], handed: window.handed, status: window.peer.status })));
    life.pssMb = pssMegabytes(processes);
    return life;
  }

  async leave(crashing) {
    if (!crashing) return this.page.close();
    for (const pid of processesIn(this.home, "chrom")) process.kill(pid, "SIGKILL");
    this.browser = null;
  }
}

const { lives, segments, machine, ...sent } = await Show.of(async (show) => {
  const internet = new Internet(show, { roundTripMs: ROUND_TRIP_MS, loss: LOSS });
  const server = await startOrigin(show, internet);
  const seats = [];
  for (let i = 0; i < VIEWERS; ++i) {
    const uplinkKbps = Math.round(1000 + 7000 * ((0.5 + i * 0.618) % 1)); // Even, and in no order.
    const phone = Math.floor((i + 1) * PHONES) > Math.floor(i * PHONES);
    seats.push(new Seat(show, await internet.home({ uplinkKbps }), uplinkKbps, phone));
    await seats[i].prepare();
  }
  const machine = watchMachine();
  let joined = 0;
  const join = (seat) => seat.join(joined++ % SHOWING_EVERY === 0);
  await Promise.all(seats.map((seat, i) => sleep(i * JOIN_INTERVAL_MS).then(() => join(seat))));

  const lives = [];
  const turns = Math.round((VIEWERS * RUN_S) / 300);
  const from = Date.now();
  const origin = -server.sentBytes();
  const net = NET ? -server.net.sentBytes() : 0;
  if (NET_DIES_S) setTimeout(server.net.kill, NET_DIES_S * 1000);
  const browsers = -seats.reduce((sum, { home }) => sum + home.sentBytes(), 0);
  for (let turn = 0; turn < turns; ++turn) {
    await sleep(from + ((turn + 0.5) * RUN_S * 1000) / turns - Date.now());
    const seat = seats[Math.floor(((turn * 0.414) % 1) * seats.length)]; // In no order, but the same each run.
    lives.push(await seat.finish());
    await seat.leave(turn % 2 === 1);
    await seat.prepare();
    await join(seat);
  }
  await sleep(from + RUN_S * 1000 - Date.now());
  return {
    from,
    origin: origin + server.sentBytes(),
    net: NET ? net + server.net.sentBytes() : 0,
    browsers: seats.reduce((sum, { home }) => sum + home.sentBytes(), browsers),
    machine: machine(),
    lives: [...lives, ...(await Promise.all(seats.map((seat) => seat.finish())))],
    segments: published(show.data),
  };
});

if (OUT) writeFileSync(OUT, JSON.stringify(lives));
const played = lives.flatMap(({ events }) => events).filter(({ event, at_ms }) => event === "played" && at_ms >= sent.from);
const playedBytes = played.reduce((sum, { bytes }) => sum + bytes, 0);
const fetched = lives.flatMap(({ events }) => events).filter(({ what, at_ms }) => what === "net.answered" && at_ms >= sent.from);
const allSent = sent.browsers + sent.origin + sent.net;
const median = (showing, of) => Math.round(percentile(lives.filter((life) => life.showing === showing).map(of), 0.5));
const report = {
  viewers: Number(VIEWERS),
  ...judge(lives, segments, Number(DELAY_MS ?? 5500)),
  browser_share: Number((sent.browsers / allSent).toFixed(3)),
  ...(NET && { net_share: Number((fetched.reduce((sum, { bytes }) => sum + bytes, 0) / playedBytes).toFixed(3)), net_host_share: Number((sent.net / allSent).toFixed(3)) }),
  overhead: Number((allSent / playedBytes - 1).toFixed(3)),
  first_picture_p50_ms: median(true, (life) => (life.pictureAt ?? Infinity) - life.openedAt),
  cpu_percent: { relaying: median(false, (life) => life.cpuPercent), showing: median(true, (life) => life.cpuPercent) },
  pss_mb: { relaying: median(false, (life) => life.pssMb), showing: median(true, (life) => life.pssMb) },
  machine,
};
console.log(JSON.stringify(report));
if (machine.was_the_limit) console.error("This machine was short of CPU: the figures tell of it, not of the mesh.");
process.exit(Object.values(report.violations).every((count) => count === 0) ? 0 : machine.was_the_limit ? 2 : 1);
