// How old is the picture on the screen, and is the sound in step with it? An encoder sends a clock, a flash and a
// beep over RTMP, as OBS would, through a mesh on loopback. A probe in Chromium reads them back from what the page
// draws and from what it sends to the loudspeaker. It fails if the goals below are missed.
//
//   ENCODER    x264's options, in place of the recommended ones
//   INPUT      rtmp, srt or udp
//   DELAY_MS   --delay-ms; without it the viewer chooses
//   PLAYER     "mse" hides WebCodecs from the page, "steady" asks for fewer glitches
//   SECONDS_WATCHED
import { chooseFewerGlitches, openPage, pictureAge, untilHeard } from "../tests/product/browser.mjs";
import { Show, sleep, until } from "../tests/product/harness.mjs";
import { listen, stampedSource } from "../tests/product/probe.mjs";

const MAX_ADDED_MS = 100; // By encoder, ingest and player, to the age at which the viewer plays.
const MAX_SOUND_OFFSET_MS = 60;
const { ENCODER = "-tune zerolatency -g 30", INPUT = "rtmp", DELAY_MS, PLAYER, SECONDS_WATCHED = 20 } = process.env;

const quantile = (values, share) => Math.round([...values].sort((a, b) => a - b)[Math.floor(share * (values.length - 1))]);
const spread = (values) => `least ${quantile(values, 0)}, median ${quantile(values, 0.5)}, p95 ${quantile(values, 0.95)}, most ${quantile(values, 1)} ms`;

async function watch(page, viewer) {
  const rows = [];
  for (const end = Date.now() + SECONDS_WATCHED * 1000; Date.now() < end; await sleep(100)) {
    const [screen, { delay_ms }] = [(await pictureAge(page)) ?? Infinity, await viewer.status()];
    const said = parseFloat(await page.textContent("#behind")) * 1000;
    rows.push({ screen, played: delay_ms, added: screen - delay_ms, unsaid: screen - said });
  }
  return (key) => rows.map((row) => row[key]);
}

await Show.of(async (show) => {
  const delay = DELAY_MS ? ["--delay-ms", DELAY_MS] : [];
  const origin = await show.broadcast("--input", `${INPUT}://${show.origin}:1935`, "--upload-kbps", 10000, ...delay);
  const labels = INPUT === "srt" ? ["SRT address"] : INPUT === "udp" ? ["UDP address"] : ["OBS server", "OBS stream key"];
  stampedSource(show, ENCODER, (await Promise.all(labels.map((label) => origin.printed(label)))).join("/"));
  await show.audience(8, "--max-upload", 8000);
  const viewer = await show.watch("--no-upload");
  const page = await openPage(show, viewer.url, { webCodecs: PLAYER !== "mse" });
  await until("pictures are shown", async () => (await pictureAge(page)) !== null);
  await untilHeard(page);
  if (PLAYER === "steady") await chooseFewerGlitches(page);
  await sleep(5000); // For the viewer to catch up.

  const heard = await listen(page);
  const column = await watch(page, viewer);
  const { offsets, dropouts, freezes } = await heard();
  console.log(`source to screen:     ${spread(column("screen"))}`);
  console.log(`the viewer plays at:  ${spread(column("played"))}`);
  console.log(`the screen adds:      ${spread(column("added"))}`);
  console.log(`over the page's word: ${spread(column("unsaid"))}`);
  if (offsets.length) console.log(`sound after picture:  ${spread(offsets)}, in ${offsets.length} beeps`);
  console.log(`${freezes} freezes of over 100 ms${offsets.length ? `, ${dropouts} dropouts of sound` : ""}`);
  const inStep = offsets.length > 0 && offsets.every((ms) => Math.abs(ms) <= MAX_SOUND_OFFSET_MS);
  if (quantile(column("added"), 0.5) > MAX_ADDED_MS || !inStep) process.exitCode = 1;
});
