// The ladder of ladder.mjs as an endless show, a watch page that records what it plays of it, and checks of that record.
import assert from "node:assert/strict";

import { until } from "./harness.mjs";
import { LANGUAGES, makeLadder, NUMBER_BITS, RUNGS } from "./ladder.mjs";

const LOOP_S = 16;
const LOOP = LOOP_S * 30;

// Resolves to the hash of each picture of each rung, as FFmpeg decodes it.
export async function prepareLadder(show, options) {
  await makeLadder(show, { seconds: LOOP_S, ...options });
  assert.equal(await show.ffmpeg("-i ladder.ts -map 0:v -c copy loop.mp4").exited, 0);
  return Promise.all(RUNGS.map(async (_, rung) => {
    const decoder = show.ffmpeg(`-threads 1 -i ladder.ts -map 0:v:${rung} -vf extractplanes=y -fps_mode passthrough -f framehash -`);
    assert.equal(await decoder.exited, 0, decoder.err);
    return decoder.out.match(/\b[0-9a-f]{64}$/gm);
  }));
}

// To port 5000 of each host. The video loops, and the tones are encoded as it goes, so that they have no seam.
export function sendLadder(show, hosts) {
  const tones = LANGUAGES.map(({ hz }) => `-re -f lavfi -i sine=${hz}:r=48000`);
  const audio = LANGUAGES.map(({ code }, i) => `-map ${i + 1} -metadata:s:a:${i} language=${code}`);
  const programs = RUNGS.map((_, i) => `-program st=${i}${LANGUAGES.map((__, j) => `:st=${RUNGS.length + j}`).join("")}`);
  const outputs = hosts.flatMap((host) => ["-map 0", ...audio, "-c:v copy -c:a aac -b:a 48k", ...programs, `-f mpegts udp://${host}:5000?pkt_size=1316`]);
  return show.ffmpeg(["-re -stream_loop -1 -i loop.mp4", ...tones, ...outputs].join(" "));
}

// Runs in the page. Each picture that reaches the screen is noted with its number and the SHA-256 of its luma.
function tapPictures(cells, heights) {
  window.shown = [];
  window.decoded = [];
  // Firefox gives only RGB, which has no true hash, and converts it on the page's thread. So only the number's row is read.
  async function describe(frame) {
    const { width, height } = frame.visibleRect;
    const isRgb = frame.format.includes("G");
    const [row, options] = isRgb ? [0, { rect: { x: 0, y: height >> 4, width, height: 1 } }] : [height >> 4, {}];
    const planes = new Uint8Array(frame.allocationSize(options));
    await frame.copyTo(planes, options).finally(() => frame.close());
    const number = Array.from({ length: cells }, (_, bit) => (planes[(isRgb ? 4 : 1) * (width * row + Math.floor((width * (bit + 0.5)) / cells))] > 128) << bit).reduce((a, b) => a + b);
    const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", planes.subarray(0, width * height)));
    return { number, rung: heights.indexOf(height), hash: [...digest].map((byte) => byte.toString(16).padStart(2, "0")).join("") };
  }
  const described = new WeakMap(); // A frame never changes, so it is read once.
  const describeOnce = (frame) => described.get(frame) ?? described.set(frame, describe(frame.clone())).get(frame);
  async function note(list, description, more) {
    Object.assign(list[list.push({ at: Date.now(), ...more }) - 1], await description);
  }
  const { drawImage } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.drawImage = function (frame, ...rest) {
    note(window.shown, describeOnce(frame));
    drawImage.call(this, frame, ...rest);
  };
  window.VideoDecoder = class extends VideoDecoder {
    constructor({ output, error }) {
      super({ output: (frame) => (note(window.decoded, describeOnce(frame)), output(frame)), error });
    }
  };
  const follow = (video) => video.requestVideoFrameCallback((_, { mediaTime, presentedFrames }) => (follow(video), note(window.shown, describe(new VideoFrame(video)), { mediaTime, presentedFrames })));
  addEventListener("playing", ({ target }) => follow(target), { capture: true, once: true });
}

// Runs in the page. Media Source drops the pictures between an initialization segment and the next keyframe.
function tapMediaSource() {
  window.dropped = [];
  const { appendBuffer } = SourceBuffer.prototype;
  SourceBuffer.prototype.appendBuffer = function (data) {
    const head = String.fromCharCode(...new Uint8Array(data).subarray(0, 200));
    const isNoKeyframe = head.charCodeAt(head.indexOf("trun") + 25) & 1; // In its first sample's flags.
    if (this.isInitialized && !head.includes("ftyp") && isNoKeyframe) window.dropped.push({ at: Date.now(), count: 1 });
    this.isInitialized = head.includes("ftyp");
    appendBuffer.call(this, data);
  };
}

// Runs in the page. It notes each silence at the loudspeaker, and the tone's pitch ten times a second.
function tapAudio() {
  window.audio = { silences: [], pitches: [] };
  const { connect } = AudioNode.prototype;
  function tap(node) {
    const { context } = node;
    const meter = connect.call(node, new AnalyserNode(context, { fftSize: 2 ** 15 }));
    const [wave, perMs] = [new Float32Array(meter.fftSize), context.sampleRate / 1000];
    let [readTo, quiet] = [0, -Infinity];
    setInterval(() => {
      const end = Math.round(context.currentTime * context.sampleRate);
      meter.getFloatTimeDomainData(wave);
      for (const sample of wave.subarray(wave.length - Math.min(end - readTo, wave.length))) {
        if (Math.abs(sample) > 0.004 && quiet > perMs) window.audio.silences.push({ at: Date.now(), value: quiet / perMs });
        quiet = Math.abs(sample) > 0.004 ? 0 : quiet + 1;
      }
      readTo = end;
      window.audio.pitches.push({ at: Date.now(), value: 10 * wave.subarray(-100 * perMs).filter((sample, i, all) => all[i - 1] < 0 && sample >= 0).length });
    }, 100);
  }
  AudioNode.prototype.connect = function (to, ...rest) {
    if (to instanceof AudioDestinationNode) tap(this);
    return connect.call(this, to, ...rest);
  };
  const hear = (video, context = new AudioContext({ latencyHint: "playback" })) => context.createMediaElementSource(video).connect(context.destination);
  addEventListener("playing", ({ target }) => hear(target), { capture: true, once: true });
}

export const CHROMIUM = { args: ["--ignore-certificate-errors", "--autoplay-policy=no-user-gesture-required"] };
export const TAPS = `(${tapPictures})(${NUMBER_BITS}, [${RUNGS.map(({ height }) => height)}]); (${tapMediaSource})(); (${tapAudio})();`;

// `lacks` is a script that takes something away from the browser. Other options are those of Playwright's newPage().
export async function openLadderPage(browser, url, { lacks = "", ...options } = {}) {
  const page = await browser.newPage({ viewport: { width: 720, height: 560 }, ...options });
  await page.addInitScript(TAPS + lacks);
  Object.assign(page, { errors: [], requests: [] });
  page.on("pageerror", (error) => page.errors.push(error.stack));
  page.on("request", (request) => request.url().includes("/stream/") && page.requests.push({ at: Date.now(), url: request.url() }));
  await page.goto(url);
  return page;
}

// Resolves once the page has shown a second of that rung.
export async function showsRung(page, name, limitS) {
  const from = await page.evaluate(() => window.shown.length);
  await until(`the page shows ${name}`, async () => {
    // As text, since a driver takes the page's thread for each object that it passes on.
    const seen = await page.evaluate((first) => JSON.stringify([document.body.dataset.state, window.shown.slice(first).slice(-31, -1).map(({ rung }) => rung)]), from);
    const [state, numbers] = JSON.parse(seen);
    const rungs = numbers.map((rung) => RUNGS[rung]?.name);
    assert.ok(rungs.length === 30 && rungs.every((rung) => rung === name), `it shows ${rungs.at(-1)}, and is ${state}`);
    return true;
  }, limitS);
}

// As the page's own details say.
export const playsBehind = (page, seconds) => until(`the page is ${seconds} s behind live`, async () => parseFloat(await page.textContent("#behind")) >= seconds);
export const playsFromMesh = (page) => until("the mesh plays", async () => /supplying/.test(await page.textContent("#neighbors-note")));

export const hearsPitch = (page, hertz) => until(`the tone has ${hertz} Hz`, async () => Math.abs((await page.evaluate(() => window.audio.pitches.at(-1).value)) - hertz) < 30);

const advance = (from, to) => ((to.number - from.number + 1.5 * LOOP) % LOOP) - LOOP / 2;
const steps = (list) => list.slice(1).map((to, i) => ({ at: to.at, ms: to.at - list[i].at, between: advance(list[i], to) - 1, from: list[i], to }));
// A <video> plays on while the page's thread is held up. Each picture that it has shown unnoted took at least a refresh.
const stillMs = ({ ms, from, to, between }) => Math.round(ms - (Math.min(between, to.presentedFrames - from.presentedFrames - 1 || 0) * 1000) / 60);

// Asserts that every picture on the screen was exact, and came once and in order. Returns what else there is to say.
export async function judge(page, reference) {
  const record = await page.evaluate(() => ({ shown: window.shown, decoded: window.decoded, dropped: window.dropped, ...window.audio }));
  const isVideoElement = record.decoded.length === 0;
  // A <video> can be read only after it has shown a picture, and may by then have the next.
  const shown = record.shown.slice(0, -3).filter((picture, i, all) => !isVideoElement || picture.hash !== all[i - 1]?.hash);
  assert.deepEqual(shown.filter(({ number, rung, hash }) => reference && reference[rung]?.[number] !== hash), [], "wrong pictures");
  assert.deepEqual(steps(shown).filter(({ between }) => !(between >= 0)), [], "pictures out of order");
  assert.deepEqual(page.errors ?? [], []);
  return {
    switches: steps(shown).filter(({ from, to }) => from.rung !== to.rung).map(({ at, ms, between, to }) => ({ at, ms, rung: RUNGS[to.rung].name, unseen: between })),
    // A decoded picture whose time has passed is not drawn. One that was never decoded is lost.
    lost: steps(record.decoded.slice(0, -3)).map(({ at, between }) => ({ at, count: between })).filter(({ count }) => count !== 0).concat(record.dropped),
    freezes: steps(shown).map((step) => ({ at: step.at, ms: stillMs(step) })).filter(({ ms }) => ms > 200),
    silences: record.silences.map(({ at, value }) => ({ at, ms: Math.round(value) })),
    seenShare: shown.length / steps(shown).reduce((sum, { between }) => sum + between, shown.length),
  };
}

// From the Date.now() `from` on, no picture was lost, the picture never froze, and no silence was as long as a frame of AAC.
export function assertUnbroken({ lost, freezes, silences, switches }, from) {
  const since = (list) => list.filter(({ at }) => at > from).map((each) => ({ ...each, at: each.at - from }));
  const flaws = { lost: since(lost), freezes: since(freezes), silences: since(silences).filter(({ ms }) => ms >= 20) };
  console.log(JSON.stringify({ switches: since(switches), ...flaws }));
  assert.deepEqual(flaws, { lost: [], freezes: [], silences: [] });
}
