// What the watch page and the control room say around a start and a restart.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { hasWasm, launchChromium, says } from "./browser.mjs";
import { getJson, Show, sleep, until } from "./harness.mjs";

const start = (show, ...flags) => show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping", "--upload-kbps", 50_000, ...flags);
const send = (show) => show.ffmpeg(`-re -i clip.ts -c copy -f mpegts udp://${show.origin}:5000?pkt_size=1316`);

test("a show that began early is not counted down to after a restart in a break, but the next event is", () =>
  Show.of(async (show) => {
    const early = () => start(show, "--starts-at", "2999-06-01T19:00Z");
    const announced = () => getJson(new URL(`${show.link.slice(-64)}/event.json`, show.page));
    await show.makeClip("clip.ts", 3);
    const first = await early();
    await send(show).exited;
    await first.stop("SIGKILL");

    const second = await early();
    const { starts_at, interrupted } = await announced();
    assert.deepEqual([starts_at, interrupted], ["", true]);
    await show.endEvent();
    await second.exited;
    await early();
    assert.match((await announced()).starts_at, /^2999/);
  }));

test("a start that is set after a test stream is counted down to, until there is video", () =>
  Show.of(async (show) => {
    const announced = () => getJson(new URL(`${show.link.slice(-64)}/event.json`, show.page));
    await show.makeClip("clip.ts", 3);
    await start(show);
    await send(show).exited;
    await until("the test stream is over", async () => (await announced()).interrupted);
    await new Api(show.control).ok("PATCH", "page", { starts_at: "2999-06-01T19:00:00Z" });
    await until("the page has the start", () => announced().then(({ starts_at, interrupted }) => starts_at && !interrupted));
    send(show);
    await until("the show has begun", async () => (await announced()).starts_at === "");
  }));

test("a new start outlasts a restart soon after a test stream, whether the API or the flag has set it", () =>
  Show.of(async (show) => {
    const announced = async () => (await getJson(new URL(`${show.link.slice(-64)}/event.json`, show.page))).starts_at.slice(0, 4);
    await show.makeClip("clip.ts", 2);
    const first = await start(show);
    await send(show).exited;
    await sleep(1000);
    await new Api(show.control).ok("PATCH", "page", { starts_at: "2998-06-01T19:00:00Z" });
    await first.stop("SIGKILL");

    const second = await start(show);
    assert.equal(await announced(), "2998");
    await send(show).exited;
    await until("the second test has been on the air", async () => (await announced()) === "");
    await second.stop("SIGKILL");
    await start(show, "--starts-at", "2999-06-01T19:00Z");
    assert.equal(await announced(), "2999");
  }));

test("the control room does not say that browsers who have waited for the show have no picture", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 20);
    const [origin, browser] = [await start(show), await launchChromium(show)];
    const pages = await Promise.all([1, 2, 3].map(() => browser.newPage()));
    for (const page of pages) await page.goto(show.page);
    await until("all three wait", async () => (await show.controlRoom()).samples.at(-1).viewers === 3);
    send(show);
    for (const page of pages) await says(page, "#badge", /Live/);
    await sleep(9000);
    assert.doesNotMatch(origin.err, /have no picture/);
  }));
