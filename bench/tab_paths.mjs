// A few real viewers on long, lossy paths, fed by a server that can afford few copies. No tab decodes video. It needs root,
// and prints one line of JSON.
//
//   [KBPS=2500] [TABS=5] [FIREFOXES=0] [NATIVES=0] [EDGE=0] [RTT=60] [LOSS=0.005] [UPLINK=8000] [COPIES=1.8] [WARM_S=12] [RUN_S=25]
//     [EVENTS=1] [RTP=on|off|breaks] [CONTEND=uplink|middle] [MIDDLE=1500] [BUFFER_MS=200] tests/product/run build bench/tab_paths.mjs
//
// FIREFOXES are among the TABS. EVENTS=0 spares the tabs their logs, for a true CPU and no ages. RTP=breaks drops all RTP from a third of the run on.
// CONTEND=uplink: after the run, the busiest viewer's home uploads by TCP (CUBIC) for 26 s, of which the last 20 count.
// CONTEND=middle: the busiest link of a viewer, or with EDGE=1 of the edge, narrows to MIDDLE kbit/s, and TCP takes that path.
import { execFileSync } from "node:child_process";
import { loadavg } from "node:os";

import { launchChromium, openInFirefox } from "../tests/product/browser.mjs";
import { credentialFor } from "../tests/product/edges.mjs";
import { Show, sleep } from "../tests/product/harness.mjs";
import { Internet, isolate } from "../tests/product/internet.mjs";
import { recordEvents } from "../tests/product/promises.mjs";
import { percentile } from "./browsers/judge.mjs";
import { cpuSeconds, processesIn } from "./browsers/usage.mjs";

isolate();
const defaults = { KBPS: 2500, TABS: 5, FIREFOXES: 0, NATIVES: 0, EDGE: 0, EVENTS: 1, RTT: 60, LOSS: 0.005, UPLINK: 8000, COPIES: 1.8, WARM_S: 12, RUN_S: 25, MIDDLE: 1500, BUFFER_MS: 200 };
const set = Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, Number(process.env[name] ?? value)]));
const { RTP = "on", CONTEND } = process.env;
const NEVER_MS = 6000;
const SINK = `let n=0; net.createServer(s=>s.on("data",d=>n+=d.length).on("error",()=>{})).listen(5001); setInterval(()=>console.log(n),250)`;
const SOURCE = `const s=net.connect(5001,process.argv[1]),b=Buffer.alloc(65536),go=()=>{while(s.write(b));}; s.on("drain",go).on("connect",go)`;

const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const round = (number, digits = 1) => Number(number.toFixed(digits));
const kbps = (bytes, a, b) => Math.round((8 * bytes) / (b.at - a.at));
const shell = (script, enter = []) => execFileSync("env", [...enter, "sh", "-ec", `PATH=$PATH:/usr/sbin\n${script}`]).toString();
// UDP bytes, by "FROM TO".
const pairs = () => new Map([...shell("nft list set ip seen pairs").matchAll(/([\d.]+) \. ([\d.]+) counter packets \d+ bytes (\d+)/g)].map(([, a, b, bytes]) => [`${a} ${b}`, Number(bytes)]));

async function startServers(show, internet) {
  const upload = Math.round(set.KBPS * set.COPIES);
  const [host, server] = [await internet.home({ nat: "none" }), await internet.home({ nat: "none", uplinkKbps: upload })];
  const source = set.EDGE ? await internet.home({ nat: "none" }) : server;
  const video = set.KBPS * 0.88;
  await show.ffmpeg(`-f lavfi -i testsrc2=size=960x540:rate=30,noise=alls=6 -f lavfi -i sine -t 10 -c:v libx264 -preset ultrafast -tune zerolatency -g 60 -b:v ${video}k -maxrate ${video}k -bufsize ${video / 2}k -c:a aac clip.flv`).exited;
  show.enter = host.enter;
  const page = await show.mixcast("broadcast", "--data", "web-host", "--public", host.ip, "--no-port-mapping").printed("Link to share");
  Object.assign(show, { origin: source.ip, enter: source.enter });
  const published = recordEvents(show, "origin");
  const origin = await show.broadcast("--input", "-", "--web-url", page.split("#")[0], "--upload-kbps", upload, "--events", published.path, "--no-port-mapping");
  show.ffmpeg("-re -stream_loop -1 -i clip.flv -c copy -muxdelay 0 -pes_payload_size 0 -f mpegts -flush_packets 1 -", { stdio: ["ignore", origin.child.stdin, "pipe"] });
  show.enter = server.enter;
  if (set.EDGE) show.mixcast("edge", show.link, "--credential", await credentialFor(show, "edge"), "--upload-kbps", upload, "--shards", 1, "--listen", `${server.ip}:7800`, "--web", `${server.ip}:8080`);
  return { host, server, published };
}

async function joinMesh([link, allowsRtp, logEvents]) {
  const { parseLink, Peer } = await import("/peer.js");
  window.peer = new Peer(parseLink(link), { logEvents, waitingSince: performance.timeOrigin });
  window.peer.allowRtp?.(allowsRtp);
  window.events = [];
  window.peer.addEventListener("event", ({ detail }) => window.events.push(detail));
  const drain = () => window.peer.openVideo().pipeTo(new WritableStream()).then(drain);
  window.peer.addEventListener("status", drain, { once: true });
}

// `join()` starts it, and `look()` gives its events and its status.
async function openViewer(show, home, i) {
  if (i >= set.TABS) {
    const [[tracker, channel], { path, lines }] = [show.link.split("/").slice(2), recordEvents(show, `viewer-${i}`)];
    const start = () => Object.assign(show, { enter: home.enter }).mixcast("view", "--channel", channel, "--tracker", tracker, "--listen", "0.0.0.0:7000", "--output", "/dev/null", "--events", path);
    return { home, join: start, look: () => ({ events: lines, status: {} }) };
  }
  const blank = new URL("icon.svg", show.page).href;
  const page = i < set.FIREFOXES ? await openInFirefox(show, blank, home) : await (await launchChromium(show, home, { args: [] })).newPage();
  if (i >= set.FIREFOXES) await page.on("pageerror", (error) => console.error(error.message)).goto(blank);
  return { home, join: () => page.evaluate(joinMesh, [show.page, RTP !== "off", set.EVENTS === 1]), look: () => page.evaluate(() => ({ events: window.events, status: window.peer.status })) };
}

// Of the segments that were published in that time.
function ages(published, logs, start, end) {
  const born = published.of("published").filter(({ at }) => at >= start && at < end);
  const age = (kind) =>
    logs.flatMap((events) => {
      const times = new Map(events.filter(({ event }) => event === kind).map(({ segment, at, at_ms }) => [segment, at_ms ?? at]));
      return born.map(({ segment, at }) => times.get(segment) - at || NEVER_MS);
    });
  const played = age("played");
  return { decodedMs: [0.5, 0.99].map((share) => percentile(age("decoded"), share)), playedMs: percentile(played, 0.5), missedPercent: round((100 * played.filter((ms) => ms >= NEVER_MS).length) / played.length) };
}

async function contend(show, from, to) {
  const isMiddle = CONTEND === "middle";
  const [line, device] = [isMiddle ? set.MIDDLE : set.UPLINK, `home${to.ip.split(".")[2]}`];
  const limit = Math.round((line * set.BUFFER_MS) / 8);
  if (isMiddle)
    shell(`tc qdisc add dev ${device} root handle 1: htb; tc class add dev ${device} parent 1: classid 1:1 htb rate ${line}kbit
      tc qdisc add dev ${device} parent 1:1 bfifo limit ${limit}; tc filter add dev ${device} parent 1: protocol ip u32 match ip src ${from.ip} flowid 1:1`);
  // Whole segments, so that a short buffer does not drop several as one.
  shell(`ip route change $(ip route show default) congctl cubic; ip link set ${isMiddle ? "wan" : "wifi"} gso_max_segs 1`, from.enter);
  const inside = ({ enter }, ...words) => show.run(enter[0], [enter[1], ...words]);
  const sink = inside(to, "node", "-e", SINK);
  await sleep(500);
  inside(from, "node", "-e", SOURCE, to.ip);
  const mesh = () => sum([...pairs()].filter(([pair]) => pair.startsWith(`${from.ip} ${isMiddle ? to.ip : ""}`)).map(([, bytes]) => bytes));
  const mark = () => ({ at: Date.now(), tcp: Number(sink.out.trim().split("\n").at(-1)), mesh: mesh() });
  await sleep(6000);
  const a = mark();
  await sleep(20_000);
  const b = mark();
  return { a, b, line, meshKbps: kbps(b.mesh - a.mesh, a, b), tcpKbps: kbps(b.tcp - a.tcp, a, b) };
}

async function measure(show) {
  const internet = new Internet(show, { roundTripMs: set.RTT, loss: set.LOSS });
  const { host, server, published } = await startServers(show, internet);
  const homes = [];
  for (let i = 0; i < set.TABS + set.NATIVES; ++i) homes.push(await internet.home({ uplinkKbps: set.UPLINK, ...(CONTEND === "middle" ? { nat: "none" } : { bufferMs: set.BUFFER_MS }) }));
  shell(`nft 'table ip seen { set pairs { typeof ip saddr . ip daddr; flags dynamic; counter; };
    chain look { type filter hook forward priority 0; iifname "home*" meta l4proto udp add @pairs { ip saddr . ip daddr }; }; }'`);
  const viewers = await Promise.all(homes.map((home, i) => openViewer(show, home, i)));
  await Promise.all(viewers.map((viewer, i) => sleep(i * 500).then(viewer.join)));
  await sleep(set.WARM_S * 1000);

  const read = () => ({ at: Date.now(), sent: [server, ...homes].map((home) => home.sentBytes()), pairs: pairs(), cpu: homes.map((home) => cpuSeconds(processesIn(home))) });
  const look = () => Promise.all(viewers.map((viewer) => viewer.look()));
  const a = read();
  await sleep((set.RUN_S * 1000) / 3);
  if (RTP === "breaks") shell(`nft insert rule ip seen look ip saddr != ${server.ip} ip daddr != ${server.ip} meta l4proto udp @th,64,2 2 drop`);
  await sleep((set.RUN_S * 2000) / 3);
  const b = read();
  const statuses = (await look()).map(({ status }) => status);
  const [fromServer, ...sent] = b.sent.map((bytes, i) => bytes - a.sent[i]);

  const homeAt = (ip) => [server, ...homes].find((home) => home.ip === ip);
  const links = [...b.pairs].map(([pair, bytes]) => [...pair.split(" ").map(homeAt), bytes - (a.pairs.get(pair) ?? 0)]).sort((x, y) => y[2] - x[2]);
  const [from, to, linkBytes] = links.find(([one, other]) => homes.includes(other) && (set.EDGE ? one === server : homes.includes(one))) ?? [];
  const beside = CONTEND && (await (CONTEND === "middle" ? contend(show, from, to) : contend(show, homes[sent.indexOf(Math.max(...sent))], host)));
  await sleep(3000);
  const logs = (await look()).map(({ events }) => events);
  return {
    ...ages(published, logs, a.at, b.at - 1000),
    serverPercent: round((100 * fromServer) / (fromServer + sum(sent))),
    cpuPercent: b.cpu.map((seconds, i) => Math.round((1e5 * (seconds - a.cpu[i])) / (b.at - a.at))),
    sentKbps: sent.map((bytes) => kbps(bytes, a, b)),
    busiestLinkKbps: kbps(linkBytes, a, b),
    rtpLinks: `${sum(statuses.map(({ rtpLinks = 0 }) => rtpLinks))} of ${sum(statuses.map(({ browserLinks = 0 }) => browserLinks))}`,
    beside: beside && { line: beside.line, meshKbps: beside.meshKbps, tcpKbps: beside.tcpKbps, ...ages(published, logs, beside.a.at, beside.b.at - 1000) },
    cuts: logs.flat().filter(({ what }) => what === "guard.cut").map(({ link, limit_kbps }) => `${link}: ${limit_kbps}`).join(", "),
    load: Math.round(loadavg()[0]),
  };
}

console.log(JSON.stringify(await Show.of(measure)));
process.exit(0);
