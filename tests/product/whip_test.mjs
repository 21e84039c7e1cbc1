// Chromium's own RTCPeerConnection publishes by WHIP, from another site, over a line that loses packets.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { launchChromium } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";
import { assertEndsAs, numbers, view } from "./rung_viewers.mjs";

const KEY = "streamkey123";
const PORT = 8889;

// Runs in the page. Pictures show their numbers, as in ladder.mjs, and the audio is a tone of 440 Hz.
async function publish({ url, key, codec = "video/H264", via, forges = false }) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 192 });
  const pen = canvas.getContext("2d");
  let number = 0;
  clearInterval(window.drawing);
  window.drawing = setInterval(() => {
    for (let bit = 0; bit < 16; ++bit) Object.assign(pen, { fillStyle: (number >> bit) & 1 ? "white" : "black" }).fillRect(20 * bit, 0, 20, 192);
    ++number;
  }, 40);
  const audio = new AudioContext();
  const tone = new OscillatorNode(audio, { frequency: 440 });
  const { stream } = tone.connect(new GainNode(audio, { gain: 0.5 })).connect(audio.createMediaStreamDestination());
  tone.start();
  const connection = (window.connection = new RTCPeerConnection());
  connection.addTransceiver(stream.getTracks()[0], { direction: "sendonly" });
  const video = connection.addTransceiver(canvas.captureStream().getTracks()[0], { direction: "sendonly" });
  video.setCodecPreferences(RTCRtpSender.getCapabilities("video").codecs.filter(({ mimeType }) => [codec, "video/rtx"].includes(mimeType)));
  await connection.setLocalDescription();
  const { sdp } = connection.localDescription;
  const body = forges ? sdp.replace(/sha-256 \S+/g, `sha-256 ${Array(32).fill("AB").join(":")}`) : sdp;
  const answer = await fetch(url, { method: "POST", headers: { Authorization: `Bearer ${key}`, "Content-Type": "application/sdp" }, body });
  const text = await answer.text();
  if (answer.ok) await connection.setRemoteDescription({ type: "answer", sdp: text.replace(/\S+ \d+ typ host/g, `${via} typ host`) });
  return { status: answer.status, text, session: new URL(answer.headers.get("Location") ?? "", url).href };
}

// Passes UDP on to the origin, but for the 10th, 20th and 30th packet of video.
// Chromium may repeat its last packet unasked, as padding. That copy is lost too, so only a NACK can mend the gap.
async function openLossyLine(show) {
  const line = { videoPackets: 0, videoType: NaN, rtxType: NaN };
  const front = createSocket("udp4");
  await once(front.bind(0, show.newHost()), "listening");
  const backs = new Map();
  front.on("message", (packet, { port, address }) => {
    const type = packet[0] >> 6 === 2 && packet[1] & 0x7f;
    if (type === line.videoType) ++line.videoPackets;
    if ([line.videoType, line.rtxType].includes(type) && [10, 20, 30].includes(line.videoPackets)) return;
    if (!backs.has(port)) backs.set(port, createSocket("udp4").on("message", (reply) => front.send(reply, port, address)));
    backs.get(port).send(packet, PORT, show.origin);
  });
  show.atEnd(() => [front, ...backs.values()].forEach((socket) => socket.close()));
  return Object.assign(line, { via: `${front.address().address} ${front.address().port}` });
}

async function openStudio(show) {
  const site = createServer((_, answer) => answer.writeHead(200, { "Content-Type": "text/html" }).end());
  await once(site.listen(0, show.newHost()), "listening");
  show.atEnd(() => site.close().closeAllConnections());
  const args = ["--autoplay-policy=no-user-gesture-required", "--allow-loopback-in-peer-connection"];
  // With that permission, Chromium uses loopback also on a machine that has no default route.
  const page = await (await launchChromium(show, undefined, { args })).newPage({ permissions: ["microphone"] });
  await page.goto(`http://${site.address().address}:${site.address().port}/`);
  return page;
}

async function assertHasTone(show, file) {
  await succeeds(show.ffmpeg(`-i ${file} -map 0:a -ac 1 -ar 8000 -f s8 tone.raw`));
  const samples = new Int8Array(readFileSync(join(show.folder, "tone.raw")));
  const rises = [...samples.keys()].filter((at) => samples[at - 1] < 20 && samples[at] >= 20);
  const periods = rises.filter((at, index) => Math.abs(at - rises[index - 1] - 8000 / 440) < 1.5);
  assert.ok(periods.length > 2 * 440, `${periods.length} periods of the tone`);
}

test("a browser publishes by WHIP", () =>
  Show.of(async (show) => {
    const origin = await show.broadcast("--input", `whip://${show.origin}:${PORT}`, "--stream-key", KEY, "--delay-ms", 3000, "--no-port-mapping");
    const [page, line] = [await openStudio(show), await openLossyLine(show)];
    const usual = { url: await origin.printed("WHIP address"), key: KEY, via: line.via };
    const offer = (changes) => page.evaluate(publish, { ...usual, ...changes });

    assert.equal((await offer({ key: "another-key" })).status, 401);
    assert.match((await offer({ codec: "video/VP8" })).text, /its video must be H\.264/);
    assert.equal((await offer({ forges: true })).status, 201);
    await origin.says(/its certificate is not the one that its offer names[^]*has stopped publishing/);

    const viewer = view(show, "viewer");
    const { text, session } = await offer({});
    line.videoType = Number(text.match(/rtpmap:(\d+) H264/)[1]);
    line.rtxType = Number(text.match(/rtpmap:(\d+) rtx/)[1]);
    const sent = () => page.evaluate(async () => [...(await window.connection.getStats()).values()].find(({ type, kind }) => type === "outbound-rtp" && kind === "video"));
    await until("it has been asked for five keyframes", async () => (await sent()).keyFramesEncoded > 5 && line.videoPackets > 60);
    await until("the viewer plays", () => viewer.events("played").length > 30);
    const rival = await fetch(usual.url, { method: "POST", headers: { Authorization: `Bearer ${KEY}` }, body: await page.evaluate(() => window.connection.localDescription.sdp) });
    assert.equal(rival.status, 409);
    const { framesSent, nackCount } = await sent();
    await until("those pictures have left", async () => (await sent()).framesSent > framesSent + 25);
    assert.equal(await page.evaluate(async (url) => (await fetch(url, { method: "DELETE" })).status, session), 200);
    await origin.says(/has stopped publishing[^]*has stopped publishing/);
    await show.endEvent();
    await Promise.all([origin, viewer].map(succeeds));

    await succeeds(show.mixcast("archive", "export", "--data", show.data, "--out", "export.ts"));
    await succeeds(show.ffmpeg("-xerror -err_detect explode -i export.ts -f null -"));
    const recorded = await numbers(show, "export.ts");
    assert.ok(nackCount > 0 && recorded.length >= framesSent, `${recorded.length} of ${framesSent} pictures, after ${nackCount} NACKs`);
    assert.deepEqual(recorded, [...recorded].sort((a, b) => a - b));
    assertEndsAs(await numbers(show, "viewer.ts"), recorded, 25, "the viewer's pictures");
    await assertHasTone(show, "export.ts");
  }));
