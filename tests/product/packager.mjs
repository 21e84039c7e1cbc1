// A site's own HLS: FFmpeg as its packager, and its CDN.
import { createReadStream, existsSync, mkdirSync } from "node:fs";
import { join } from "node:path";

import { until } from "./harness.mjs";
import { serve } from "./sites.mjs";

// One quality, in segments of a second. Resolves to the playlist's address, and the packager.
export async function simpleHls(show) {
  mkdirSync(join(show.folder, "hls"));
  await show.makeClip("own.ts", 2);
  const packager = show.ffmpeg("-re -stream_loop -1 -i own.ts -c copy -f hls -hls_time 1 -hls_flags temp_file hls/live.m3u8");
  const cdn = await serve(show, ({ url }, answer) => {
    answer.setHeader("Access-Control-Allow-Origin", "*");
    createReadStream(join(show.folder, "hls", url)).on("error", () => answer.writeHead(404).end()).pipe(answer);
  });
  await until("the playlist has segments", () => existsSync(join(show.folder, "hls/live3.ts")));
  return { url: `${cdn}live.m3u8`, packager };
}
