// [JOINS=7] [LINES=80:20000,...] [FRONTS=own,h2,plain] [SERVER=broadcast|edge|both] [WATCH_S=0] [LADDER=1] tests/product/run build bench/first_picture.mjs
//
// From opening the link to a moving picture, in a real Chromium with an empty cache, behind a NAT and with 0.5% loss.
// A line is an RTT in ms and a downlink in kbit/s. The stream is 720p at 2.5 Mbit/s, with a keyframe each second.
// With LADDER it is the second rung of four, and the one that the player's size asks for.
// The front is the server's own HTTPS, nginx with HTTP/2 before it, or plain HTTP.
// With SERVER=edge, the page and the stream come from an edge. With SERVER=both, only the stream does.
// With WATCH_S, each joiner stays that long, and also reports when it let the HTTP stream go, and its longest freeze.
import { execSync } from "node:child_process";
import { writeFileSync } from "node:fs";

import { launchChromium } from "../tests/product/browser.mjs";
import { credentialFor } from "../tests/product/edges.mjs";
import { Show, sleep, until } from "../tests/product/harness.mjs";
import { Internet, isolate } from "../tests/product/internet.mjs";

const { JOINS = 7, LINES = "80:20000", FRONTS = "own,h2,plain", SERVER = "broadcast", WATCH_S = 0, LADDER } = process.env;
const RUNGS = LADDER ? [[1080, 5800], [720, 2300], [480, 1000], [360, 450]] : [[720, 2300]];
const forRungs = (words) => RUNGS.map(words).join(" ");
isolate();

// Runs in the page. A picture counts once it is drawn and no curtain covers it.
function recordPictures() {
  window.shownAt = [];
  const { drawImage } = CanvasRenderingContext2D.prototype;
  const note = () => document.querySelector("#curtain").hidden && window.shownAt.push(performance.now());
  CanvasRenderingContext2D.prototype.drawImage = function (...all) {
    drawImage.apply(this, all);
    window.drawnAt ??= performance.now();
    note();
  };
  const follow = (video) => video.requestVideoFrameCallback(() => ((window.drawnAt ??= performance.now()), note(), follow(video)));
  addEventListener("playing", ({ target }) => follow(target), { capture: true, once: true });
}

function figures() {
  const [{ responseEnd: page }] = performance.getEntriesByType("navigation");
  const stream = performance.getEntriesByType("resource").find(({ name }) => name.includes("/stream/"));
  const freeze = Math.max(0, ...window.shownAt.slice(1).map((at, i) => at - window.shownAt[i]));
  return { page, first: window.drawnAt, moving: window.shownAt[0], mesh: stream?.responseEnd ?? Infinity, freeze };
}

async function stage(show, front, [roundTripMs, kbps]) {
  const shell = (command) => execSync(command, { cwd: show.folder, stdio: "pipe" }).toString().trim();
  const internet = new Internet(show, { roundTripMs, loss: 0.005 });
  const [server, home] = [await internet.home({ nat: "none" }), await internet.home({ uplinkKbps: 5000 })];
  shell(`PATH=$PATH:/usr/sbin tc qdisc add dev home${home.ip.split(".")[2]} root tbf rate ${kbps}kbit burst 6400 latency 200ms`);
  shell("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key.pem -out chain.pem");
  const video = forRungs(([height, rate], i) => `-map 0 -filter:v:${i} scale=-2:${height} -b:v:${i} ${rate}k -maxrate:v:${i} ${rate}k -bufsize:v:${i} ${rate}k`);
  shell(`ffmpeg -f lavfi -i testsrc2=size=1280x720:rate=30 -f lavfi -i sine=r=48000 -t 8 ${video} -map 1 -c:v libx264 -preset veryfast -tune zerolatency -g 30 -sc_threshold 0 -c:a aac clip.mkv`);
  Object.assign(show, { origin: server.ip, enter: server.enter });
  const flags = { own: ["--web-cert", "chain.pem", "--web-key", "key.pem"], h2: ["--web", "127.0.0.1:8080", "--web-url", `https://${server.ip}/`], plain: [] }[front];
  const origin = await show.broadcast("--input", "-", "--upload-kbps", 100_000, "--no-port-mapping", ...flags);
  show.ffmpeg(`-re -stream_loop -1 -i clip.mkv -map 0 ${forRungs((_, i) => `-program st=${i}:st=${RUNGS.length}`)} -c copy -muxdelay 0 -pes_payload_size 0 -f mpegts -flush_packets 1 -`, { stdio: ["ignore", origin.child.stdin, "pipe"] });
  writeFileSync(`${show.folder}/nginx.conf`, `daemon off; master_process off; pid pid; events {}
    http { access_log off; proxy_temp_path t; client_body_temp_path t; server { listen 443 ssl http2; ssl_protocols TLSv1.3; ssl_buffer_size 4k;
      ssl_certificate chain.pem; ssl_certificate_key key.pem; location / { proxy_pass http://127.0.0.1:8080; proxy_buffering off; } } }`);
  if (front === "h2") show.run("env", [...server.enter, "nginx", "-p", show.folder, "-e", "log", "-c", "nginx.conf"]);
  if (SERVER !== "broadcast") {
    const { ip, enter } = await internet.home({ nat: "none" });
    const url = `https://${ip}/`;
    const web = ["--web", `${ip}:443`, "--web-url", url, "--web-cert", "chain.pem", "--web-key", "key.pem"];
    Object.assign(show, { enter }).mixcast("edge", show.link, "--credential", await credentialFor(show, "one"), "--upload-kbps", 1e6, "--shards", 1, ...web);
    show.page = SERVER === "edge" ? url + new URL(show.page).hash : `${show.page}?edge=${url}`;
  }
  // With a certificate that is merely tolerated, Chromium would connect twice.
  const key = shell("openssl x509 -in chain.pem -pubkey -noout | openssl pkey -pubin -outform der | openssl dgst -sha256 -binary | base64");
  return launchChromium(show, home, { args: [`--ignore-certificate-errors-spki-list=${key}`, "--no-proxy-server"] });
}

async function join(show, browser) {
  const page = await browser.newPage();
  await page.addInitScript(recordPictures);
  await sleep(500 + 1000 * Math.random());
  await page.goto(show.page, { waitUntil: "commit" });
  await sleep(1000 + 1000 * WATCH_S);
  await until("the picture moves", () => page.evaluate(() => window.shownAt.length > 0), 15).catch(() => {});
  return page.evaluate(figures).finally(() => page.close());
}

for (const line of LINES.split(",")) {
  for (const front of FRONTS.split(",")) {
    await Show.of(async (show) => {
      const [browser, joins] = [await stage(show, front, line.split(":")), []];
      await sleep(3000);
      while (joins.length < JOINS) joins.push(await join(show, browser));
      console.log(`${line} ${front}, in ms:`);
      for (const name of ["page", "first", "moving", ...(WATCH_S > 0 ? ["mesh", "freeze"] : [])]) {
        const sorted = joins.map((each) => Math.round(each[name] ?? Infinity)).sort((a, b) => a - b);
        console.log(`  ${name.padEnd(7)}median ${sorted[sorted.length >> 1]}: ${sorted.join(" ")}`);
      }
    });
  }
}
