// An organizer runs two matches from the control room, while a fan's page from an edge stays open.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api, PNG } from "./api.mjs";
import { hasWasm, openPage, says } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";

const TITLE = `<img src=x> <b>Final</b> & "more" 決勝`;

test("the control room's changes reach an open page through an edge, and so does the next match", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    await show.makeClip("clip.mp4", 10);
    await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--no-port-mapping");
    const api = new Api(show.control);
    const edge = await startEdge(show, "paris");
    const room = await openPage(show, show.control);
    const dialogs = [];
    room.on("dialog", (dialog) => dialogs.push(dialog.message()) && dialog.accept());
    await says(room, "#edges", /paris/);
    const fan = await openPage(show, edge.url + new URL(show.page).hash);
    const playlist = async () => (await fetch(`${edge.url}live.m3u8`)).text();
    const goLive = async () => {
      const encoder = show.ffmpeg(`-re -stream_loop -1 -i clip.mp4 -c copy -f flv rtmp://${show.origin}:1935/live/${(await api.get("stream-key")).key}`);
      await says(fan, "#badge", /Live/);
      await until("the edge serves the fan", async () => (await edge.metric("viewers")) + (await edge.metric("http_streams")) > 0);
      await until("its playlist is live", async () => /\.ts\n$/.test(await playlist()));
      return encoder;
    };

    await room.fill("#title", "x".repeat(201));
    await room.click("#save-page");
    await until("the room says why not", () => /at most 200 characters/.test(dialogs));
    await room.fill("#title", TITLE);
    await room.fill("#starts-at", "2099-06-01T19:00");
    await room.click("#save-page");
    await room.setInputFiles("#poster", { name: "poster.png", mimeType: "image/png", buffer: PNG });
    await says(fan, "#headline", /Starts in \d+ days/);
    assert.deepEqual([await fan.textContent("#title"), await fan.title()], [TITLE, TITLE]);
    await until("the fan sees the poster", () => fan.$eval("#poster", (image) => !image.hidden && image.naturalWidth === 1));

    const shownKey = () => room.getAttribute("#addresses .copy:has-text('OBS stream key') code", "data-secret");
    const oldKey = await shownKey();
    await room.click("#new-key");
    await until("the room has a new key", async () => (await shownKey()) !== oldKey);
    assert.deepEqual(await api.get("stream-key"), { key: await shownKey() });

    const encoder = await goLive();
    await room.click("#drop");
    await encoder.exited;
    await room.click("#end");
    await says(fan, "#badge", /Ended/);
    await until("the playlist has ended", async () => /ENDLIST/.test(await playlist()));

    await room.fill("#title", "");
    await room.click("#save-page");
    await room.click("#remove-poster");
    await room.click("#next");
    await until("the next event is open", async () => (await api.get("events/2")).state === "open");
    await goLive();
    await says(fan, "#title", /^Live stream$/);
    await until("the poster is gone", () => fan.$eval("#poster", (image) => image.hidden));

    await room.click("#edges button");
    await edge.says(/drained by the organizer/);
    await says(room, "#edges button", /Put back/);
    if (process.env.SCREENSHOT) await room.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
    assert.deepEqual(room.troubles, []);
  }));
