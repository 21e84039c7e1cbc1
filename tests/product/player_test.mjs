// An evening in headless Chromium.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { get } from "node:http";
import { test } from "node:test";

import { chooseFewerGlitches, openPage, pictureAge, untilHeard, untilLive } from "./browser.mjs";
import { Show, until } from "./harness.mjs";

const DELAY_MS = 1500;

const statusOf = (url, headers) =>
  new Promise((resolve, reject) => get(url, { headers }, (answer) => resolve(answer.destroy().statusCode)).on("error", reject));

const playThroughFaults = (webCodecs) =>
  Show.of(async (show) => {
    const flags = ["--input", "test", "--upload-kbps", 6000, "--delay-ms", DELAY_MS];
    let origin = await show.broadcast(...flags);
    const others = await show.audience(8, "--max-upload", 8000);
    const me = await show.watch("--no-upload");
    assert.match(me.out, /see your IP address, and you upload/);
    const page = await openPage(show, me.url, { webCodecs });
    const badgeSays = (text) => until(`the badge says ${text}`, async () => text.test(await page.textContent("#badge")));

    await untilLive(page, DELAY_MS);
    await untilHeard(page);
    await until("it shows its figures", async () => /^\d\.\d\d s$/.test(await page.textContent("#behind")));
    assert.equal(await page.textContent("#upload"), "Off");

    await page.keyboard.press("k");
    await badgeSays(/Paused/);
    await until("the picture stands still", async () => (await pictureAge(page)) === null);
    await page.keyboard.press("k");
    await untilLive(page, DELAY_MS);

    const suppliers = await until("other viewers supply it", async () => {
      const { suppliers } = await me.status();
      const viewers = others.filter(({ host }) => suppliers.includes(`${host}:7000`));
      return viewers.length > 0 && viewers;
    });
    await Promise.all(suppliers.map((supplier) => supplier.stop("SIGKILL")));
    await untilLive(page, DELAY_MS);

    me.child.kill("SIGSTOP");
    await badgeSays(/Offline/);
    me.child.kill("SIGCONT");
    await badgeSays(/Skipping/);
    await untilLive(page, DELAY_MS);

    const link = show.link;
    await origin.stop("SIGKILL");
    await badgeSays(/Waiting|Skipping/);
    origin = await show.broadcast(...flags);
    assert.equal(show.link, link);
    await untilLive(page, DELAY_MS);

    const room = await openPage(show, show.control);
    await until("the control room has figures", async () => /^[\d.]+ [kM]bit\/s$/.test(await room.textContent("#bitrate")));
    assert.equal(await room.locator(".chart canvas").count(), 4);
    await until("its preview moves", async () => (await pictureAge(room)) !== null && (await room.isHidden("#no-preview")));
    room.on("dialog", (dialog) => dialog.accept());
    await room.click("#end");
    await badgeSays(/Ended/);
    assert.deepEqual([await origin.exited, await me.exited], [0, 0]);
    assert.deepEqual([...page.troubles, ...room.troubles], []);
    assert.equal(await page.locator("#screen canvas").count(), webCodecs ? 1 : 0);
  });

test("the page plays through lost suppliers, a skip and an origin restart", () => playThroughFaults(true));
test("so does one without WebCodecs", () => playThroughFaults(false));

test("a stream with MP3 falls back on mpegts.js", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 2);
    const origin = await show.broadcast("--input", `rtmp://${show.origin}:1935`);
    const rtmp = `${await origin.printed("OBS server")}/${await origin.printed("OBS stream key")}`;
    show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c:v copy -c:a libmp3lame -ar 44100 -f flv ${rtmp}`);
    const page = await openPage(show, (await show.watch()).url);

    await until("pictures are shown", () => pictureAge(page).then((age) => age !== null));
    await untilHeard(page);
    assert.equal(await page.locator("#screen video").count(), 1);
  }));

test("with fewer glitches chosen, the picture is later, the page says so, and it remembers", () =>
  Show.of(async (show) => {
    await show.broadcast("--input", "test", "--delay-ms", DELAY_MS);
    const page = await openPage(show, (await show.watch()).url);
    await untilLive(page, DELAY_MS);

    await chooseFewerGlitches(page);

    await until("the picture is later", async () => (await pictureAge(page)) > DELAY_MS + 1400);
    await until("the page says so", async () => parseFloat(await page.textContent("#behind")) * 1000 > DELAY_MS + 1400);
    await page.reload();
    assert.ok(await page.isChecked("#steady"));
  }));

test("the page waits for an encoder, and goes on when one hangs, reconnects, or takes the ingest down", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 2);
    const origin = await show.broadcast("--delay-ms", 1800, "--input", `rtmp://${show.origin}:1935`, "--input", `srt://${show.origin}:8890`);
    const rtmp = `-f flv ${await origin.printed("OBS server")}/${await origin.printed("OBS stream key")}`;
    const srt = `-f mpegts ${await origin.printed("SRT address")}`;
    const page = await openPage(show, (await show.watch()).url);
    const badgeSays = (text) => until(`the badge says ${text}`, async () => (await page.textContent("#badge")) === text);
    const publish = async (output) => {
      await badgeSays("Waiting");
      const encoder = show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy ${output}`);
      await badgeSays("Live");
      await until("pictures are shown", () => pictureAge(page).then((age) => age !== null));
      return encoder.child;
    };

    (await publish(rtmp)).kill("SIGSTOP");
    (await publish(srt)).kill("SIGSTOP");
    await publish(rtmp);
    const { pid } = origin.child;
    process.kill(Number(readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8")), "SIGKILL");
    await origin.says(/crashed and was started again[^]*ready/);
    await publish(rtmp);
  }));

test("other sites can neither read nor steer the local ports", () =>
  Show.of(async (show) => {
    await show.broadcast("--input", "test", "--delay-ms", 1800);
    const me = await show.watch();
    assert.equal(await statusOf(`${me.url}status.json`, {}), 200);
    assert.equal(await statusOf(`${me.url}status.json`, { Host: "evil.example:8700" }), 403);
    assert.equal(await statusOf(new URL("/status.json", show.control), {}), 403);

    const page = await openPage(show, me.url);
    await page.route("http://localhost/", (route) => route.fulfill({ contentType: "text/html", body: "" }));
    await page.goto("http://localhost/");
    const attempts = await page.evaluate(
      ([player, control]) => {
        const image = Object.assign(document.createElement("img"), { src: `${player}icon.svg` });
        const tries = [fetch(`${player}live.ts`), image.decode(), fetch(`${control}end`, { method: "POST", mode: "no-cors" })];
        return Promise.allSettled(tries).then((all) => all.map(({ status }) => status));
      },
      [me.url, show.control],
    );
    assert.deepEqual(attempts, ["rejected", "rejected", "rejected"]);
    const before = (await show.controlRoom()).samples.length;
    await until("a second has passed", async () => (await show.controlRoom()).samples.length > before + 1);
    assert.equal((await show.controlRoom()).state, "live");

    const exposed = show.mixcast("watch", show.link, "--http", "0.0.0.0:8700");
    assert.equal(await exposed.exited, 1);
  }));
