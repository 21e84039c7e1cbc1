// A caption belongs to its picture, also when a fan seeks while paused.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { hasWasm, openPage, says } from "./browser.mjs";
import { popOn, withCaptions } from "./captions.mjs";
import { Show, until } from "./harness.mjs";
import { isIn } from "./rewind.mjs";

const CAPTION_FROM = 8 * 30; // The picture from which the one caption stands.

test("a seek while paused takes the caption away with its picture", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const [file, input] = [join(show.folder, "clip.ts"), `udp://${show.origin}:5000`];
    await show.ffmpeg("-f lavfi -i testsrc2=size=160x90:rate=30 -t 60 -c:v libx264 -preset ultrafast -g 30 clip.ts").exited;
    writeFileSync(file, withCaptions(readFileSync(file), [[...Array(CAPTION_FROM), ...popOn("late", "words")], []]));
    await show.broadcast("--input", input, "--no-port-mapping", "--rewind-s", 600);
    const page = await openPage(show, "about:blank");
    await page.addInitScript(() => localStorage.setItem("mixcast-captions", '"CC1"'));
    await page.goto(show.page);
    show.ffmpeg(`-re -i clip.ts -c copy -f mpegts ${input}?pkt_size=1316`);
    await says(page, "#caption-rows", /words/);
    await page.keyboard.press("k");
    await isIn(page, "paused");
    await until("the pause has its place", async () => (await page.getAttribute("#screen", "data-past")) === "rewound");
    await page.keyboard.press("j");
    await says(page, "#caption-rows", /^$/);
    await isIn(page, "paused");
  }));
