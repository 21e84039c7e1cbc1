// The page shows no moment twice, none too late and none that is a stranger's, and its words fit its picture.
// These stories judge by the pictures that Chromium draws.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { chooseFewerGlitches, hasWasm, openPage, pictureAge, says, untilHeard } from "./browser.mjs";
import { getJson, knownIssue, Show, sleep, until } from "./harness.mjs";
import { recordPictures, smallStampedSource } from "./probe.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));
const moves = (page) => until("the picture moves", async () => (await pictureAge(page)) !== null && (await page.textContent("#badge")) === "Live");

async function broadcast(show, { codec = "libx264 -preset ultrafast -tune zerolatency -g 30", flags = [], ...options } = {}) {
  const input = `udp://${show.origin}:5000`;
  const origin = await show.broadcast("--input", input, ...flags);
  return Object.assign(origin, { encoder: smallStampedSource(show, codec, `${input}?pkt_size=1316`, options) });
}

for (const webCodecs of [true, false]) {
  story(`pause and play never goes back, ${webCodecs ? "with" : "without"} WebCodecs`, async (show) => {
    await broadcast(show, { codec: "libx264 -preset ultrafast -bf 2 -g 250" });
    const page = await openPage(show, show.page, { webCodecs });
    await moves(page);
    const pictures = await recordPictures(page);
    for (let round = 0; round < 5; ++round) {
      await sleep(1200);
      await page.keyboard.press("k");
      await says(page, "#badge", /Paused/);
      await page.keyboard.press("k");
      await moves(page);
    }
    const clocks = (await pictures()).map(({ clock }) => clock);
    const isBack = (clock, i) => ((clock - clocks[i - 1]) << 8) < 0; // The clock has 24 bits.
    assert.deepEqual(clocks.filter(isBack), []);
  });
}

story("fewer glitches does not take the longest delay past 6 s", async (show) => {
  await broadcast(show, { flags: ["--delay-ms", 5500] });
  const page = await openPage(show, show.page);
  await until("it has fallen in step", async () => (await pictureAge(page)) > 4900, 60);
  await chooseFewerGlitches(page);
  await sleep(2000);
  const pictures = await recordPictures(page);
  const ages = await until("there are pictures", async () => {
    const all = (await pictures()).map(({ age }) => age);
    return all.length > 30 && all.sort((a, b) => a - b);
  });
  assert.ok(ages[ages.length >> 1] < 6000, `${ages}`);
});

story("when the browser pauses the video, the page says so", async (show) => {
  await broadcast(show);
  const page = await openPage(show, show.page, { webCodecs: false });
  await until("the page has noticed a pause", async () => {
    await page.evaluate(() => document.querySelector("video").pause());
    await sleep(1000);
    return (await page.textContent("#badge")) === "Paused";
  });
  await page.evaluate(() => void document.querySelector("video").play().catch(() => {}));
  await moves(page);
});

story("a picture that cannot be decoded is not called live", async (show) => {
  await broadcast(show, { codec: "mpeg2video -g 30" });
  await says(await openPage(show, show.page), "#headline", /can’t play the video/);
});

story("sound that comes in batches does not make the picture jump", async (show) => {
  await broadcast(show, { sound: "aac -af volume=0", muxer: "" });
  const page = await openPage(show, show.page, { webCodecs: false });
  await moves(page);
  await page.evaluate(() => void ((window.jumps = 0), (document.querySelector("video").onseeking = () => ++window.jumps)));
  await sleep(15_000);
  const jumps = await page.evaluate(() => window.jumps);
  assert.ok(jumps < 5, `${jumps} jumps`); // A busy machine causes a few.
});

story("sound in Opus is heard", async (show) => {
  await broadcast(show, { sound: "libopus" });
  const page = await openPage(show, show.page);
  await moves(page);
  await untilHeard(page);
});

story("a joiner's page plays a stream whose keyframes are not IDR frames", async (show) => {
  await broadcast(show, { codec: "libx264 -preset ultrafast -tune zerolatency -g 30 -intra-refresh 1" });
  await until("the one IDR frame is long gone", async () => (await show.controlRoom()).samples.filter(({ stream_kbps }) => stream_kbps > 0).length > 7);
  const page = await openPage(show, show.page);
  await says(page, "#badge", /Live|No player/);
  await knownIssue(async () => assert.equal(await page.textContent("#badge"), "Live"));
});

story("the page shows the last pictures, and never takes the end back", async (show) => {
  const origin = await broadcast(show);
  const page = await openPage(show, show.page);
  await moves(page);
  await chooseFewerGlitches(page);
  await until("it has its reserve", async () => (await pictureAge(page)) > 1500);
  await show.endEvent();
  await says(page, "#badge", /Ended/);
  assert.equal(await pictureAge(page), null);
  assert.equal((await getJson(new URL(`${show.link.slice(-64)}/event.json`, show.page))).open, false);
  await page.evaluate(() => {
    window.states = new Set();
    new MutationObserver(() => window.states.add(document.body.dataset.state)).observe(document.body, { attributes: true });
  });
  await origin.exited;
  await sleep(6000);
  assert.deepEqual(await page.evaluate(() => [...window.states].filter((state) => state !== "ended")), []);
});

story("the page of `watch` says that the event has ended, though its last pictures outlast the program", async (show) => {
  await broadcast(show);
  const page = await openPage(show, (await show.watch()).url);
  await moves(page);
  await chooseFewerGlitches(page);
  await until("it has its reserve", async () => (await pictureAge(page)) > 1500);
  await show.endEvent();
  await says(page, "#badge", /Ended/);
});

story("a page that was opened after the rehearsal plays the final", async (show) => {
  show.atEventEnd = [];
  const rehearsal = await broadcast(show);
  await until("it is on the air", async () => (await show.controlRoom()).samples.some(({ stream_kbps }) => stream_kbps > 0));
  await show.endEvent();
  await rehearsal.says(/tells latecomers/);
  const page = await openPage(show, show.page);
  await says(page, "#headline", /has ended/);
  await Promise.all([rehearsal.stop(), rehearsal.encoder.stop("SIGKILL")]);
  await broadcast(show);
  await moves(page);
});

story("an edited link gets no HLS from a stranger's site", async (show) => {
  await show.broadcast("--input", `udp://${show.origin}:5000`);
  const asked = [];
  const stranger = createServer(({ url }, answer) => answer.end(void asked.push(url)));
  await once(stranger.listen(0, show.origin), "listening");
  show.atEnd(() => stranger.close().closeAllConnections());
  const page = await openPage(show, "about:blank");
  await page.addInitScript("delete globalThis.WebAssembly");
  await page.route(`${new URL(show.page).origin}/stream/*`, (request) => request.abort());
  await page.goto(`${show.page}?relay=http://${show.origin}:${stranger.address().port}`);
  await says(page, "#headline", /can’t join/);
  assert.deepEqual(asked.filter((url) => !url.startsWith("/stream/")), []); // That one is verified.
});

story("the page leaves HLS as soon as a verified way plays", async (show) => {
  const site = `${show.newHost()}:8080`;
  await broadcast(show, { flags: ["--fallback", `http://${site}`] });
  show.mixcast("relay", show.link, "--upload-kbps", 20000, "--listen", site, "--web", site);
  const page = await openPage(show, "about:blank");
  await page.route(/viewer\.wasm|\/stream\//, (request) => request.abort());
  await page.goto(show.page);
  await until("the page plays HLS", async () => (await page.isVisible("#plain")) && (await page.textContent("#badge")) === "Live");
  await page.unrouteAll();
  await until("the page has left HLS", () => page.isHidden("#plain"));
  await moves(page);
});
