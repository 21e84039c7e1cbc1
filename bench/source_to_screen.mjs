// How old is the picture on the screen? The test pattern carries the time at which each frame was made. This
// reads it back from the frames that Chromium shows, through the encoder, a mesh on loopback and the player page.
// It fails if any picture, from the page's first seconds on, is older than the playback delay plus 1 s.
import { openPage, pictureAge, untilLive } from "../tests/product/browser.mjs";
import { Show, sleep } from "../tests/product/harness.mjs";

const SECONDS = Number(process.env.SECONDS_WATCHED ?? 10);

await Show.of(async (show) => {
  await show.broadcast("--input", "test", "--upload-kbps", 6000);
  await show.audience(8, "--max-upload", 6000);
  const page = await openPage(show, (await show.watch("--no-upload")).url);
  const { delay_ms } = await show.controlRoom();
  await untilLive(page, delay_ms);

  const ages = [];
  for (const end = Date.now() + SECONDS * 1000; Date.now() < end; await sleep(100)) {
    ages.push((await pictureAge(page)) ?? Infinity);
  }
  ages.sort((a, b) => a - b);
  const [least, median, most] = [ages[0], ages[ages.length >> 1], ages.at(-1)];
  console.log(`source to screen, ${ages.length} pictures: ${least} ms at least, ${median} median, ${most} at most`);
  console.log(`the playback delay is ${delay_ms} ms, so the limit is ${delay_ms + 1000}`);
  if (most > delay_ms + 1000) process.exitCode = 1;
});
