// What an export cannot copy it encodes anew, and Chromium decodes all of the result.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { launchChromium } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";
import { recordPast } from "./rewind.mjs";

const PICTURES = "-f lavfi -i testsrc2=s=160x90:r=30 -f lavfi -i sine=r=48000 -t 4 -pix_fmt yuv420p -c:v libx264 -g 30 -sc_threshold 0";

async function exported(show, encoder, flags) {
  await succeeds(show.ffmpeg(`${PICTURES} ${encoder} show.ts`));
  await recordPast(show, "-i show.ts -c copy -f mpegts", 20);
  await succeeds(show.mixcast("archive", "export", "--data", show.data, "--event", "last", ...flags.split(" ")));
}

// Plays the page's video to its end, and tells what was decoded.
async function played(show, path) {
  const server = createServer(({ url }, answer) => readFile(join(show.folder, url)).then((bytes) => answer.end(bytes), () => answer.writeHead(404).end()));
  await once(server.listen(0, show.origin), "listening");
  show.atEnd(() => server.close());
  const page = await (await launchChromium(show)).newPage();
  await page.goto(`http://${show.origin}:${server.address().port}/${path}`);
  await page.$eval("video", (video) => void Object.assign(video, { muted: true }).play().catch(() => {}));
  await until("the video has ended", () => page.$eval("video", ({ ended, error }) => ended || error !== null));
  assert.equal(await page.$eval("video", ({ error }) => error?.message), undefined);
  return page.$eval("video", (video) => ({ pictures: video.getVideoPlaybackQuality().totalVideoFrames, sound: video.webkitAudioDecodedByteCount, seconds: video.currentTime }));
}

test("an MP4 of an excerpt of open GOPs", () =>
  Show.of(async (show) => {
    await exported(show, "-x264-params open-gop=1:b-adapt=0 -c:a aac", "--from 0:02 --out part.mp4");
    await writeFile(join(show.folder, "part.html"), "<!doctype html><video src=part.mp4></video>");
    const { pictures } = await played(show, "part.html");
    assert.ok([60, 90].includes(pictures), `${pictures} pictures`);
  }));

test("a site of an excerpt of open GOPs with AC-3", () =>
  Show.of(async (show) => {
    await exported(show, "-x264-params open-gop=1:b-adapt=0 -c:a ac3 -ac 6", "--from 0:02 --site site");
    const { seconds, sound } = await played(show, "site/index.html");
    assert.ok(seconds > 1.9 && sound > 0, `${seconds} s, with ${sound} bytes of sound`);
  }));
