// Files whose parameter sets change, and playlists. mixcast-ingest runs alone.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const PICTURES = "-f lavfi -i testsrc2=s=128x72";
const ENCODERS = {
  h264: "-c:v libx264 -threads 1 -g 10 -bf 0",
  hevc: "-c:v libx265 -preset ultrafast -g 10 -bf 0 -x265-params log-level=none:open-gop=0:pools=none",
  mpeg2: "-c:v mpeg2video -g 10",
};

const send = (show, name) => succeeds(show.run("sh", ["-c", `${MIXCAST}-ingest file ${name} 2>&1 >sent.ts`]));

async function assertShowsTheSame(show, name) {
  const shown = async (from, to) => {
    await succeeds(show.ffmpeg(`-threads 1 -i ${from} -fps_mode passthrough -s 128x72 -pix_fmt gray -f rawvideo ${to}`));
    return readFileSync(join(show.folder, to));
  };
  const [sent, own] = [await shown("sent.ts", "sent.gray"), await shown(name, "own.gray")];
  assert.ok(own.length >= 49 * 128 * 72); // FFmpeg's decoder of MPEG-2 drops one at a change.
  assert.equal(sent.length, own.length);
  const error = own.reduce((sum, level, at) => sum + Math.abs(level - sent[at]), 0) / own.length;
  assert.ok(error < 3, `the pictures differ by ${error} levels`);
}

// Blanks H.264's SPS and PPS in all but the first keyframe, by making filler data of them.
function withSetsOnlyOnce(ts) {
  for (const type of [0x67, 0x68]) {
    const code = Buffer.from([0, 0, 0, 1, type]);
    for (let at = ts.indexOf(code); (at = ts.indexOf(code, at + 1)) >= 0; ) ts[at + 4] = 12;
  }
  return ts;
}

const changesItsSize = (codec, format, { isConverted, edit = (ts) => ts }) => () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} -t 1 ${ENCODERS[codec]} one.ts`));
    await succeeds(show.ffmpeg(`${PICTURES} -t 1 ${ENCODERS[codec]} -s 256x144 -output_ts_offset 1 two.ts`));
    const [one, two] = ["one.ts", "two.ts"].map((name) => readFileSync(join(show.folder, name)));
    writeFileSync(join(show.folder, "show.ts"), Buffer.concat([one, edit(two)]));
    if (format !== "ts") await succeeds(show.ffmpeg(`-i show.ts -c copy show.${format}`));
    const said = await send(show, `show.${format}`);
    await assertShowsTheSame(show, `show.${format}`);
    assert.equal(/converting/.test(said), isConverted, said);
  });

test("a file that changes its size is sent whole", { concurrency: 3 }, (t) =>
  Promise.all(
    ["mp4", "mkv", "ts"].flatMap((format) => [
      t.test(`HEVC in ${format}`, changesItsSize("hevc", format, { isConverted: format !== "ts" })),
      t.test(`H.264 in ${format}`, changesItsSize("h264", format, { isConverted: false })),
      t.test(`H.264 in ${format} that says so only once`, changesItsSize("h264", format, { isConverted: true, edit: withSetsOnlyOnce })),
      t.test(`MPEG-2 in ${format}`, changesItsSize("mpeg2", format, { isConverted: false })),
    ]),
  ));

test("HEVC that keeps its size is not converted", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} -t 2 ${ENCODERS.hevc} show.ts`));
    await succeeds(show.ffmpeg("-i show.ts -c copy show.mp4"));
    assert.doesNotMatch(await send(show, "show.mp4"), /converting/);
    await assertShowsTheSame(show, "show.mp4");
  }));

for (const [audio, variants] of [["its own", "v:0,a:0 v:1,a:1"], ["shared", "a:0,agroup:all v:0,agroup:all v:1,agroup:all"]]) {
  test(`an HLS master playlist whose variants have ${audio} audio airs at its pace, and is exported`, () =>
    Show.of(async (show) => {
      const maps = `-map 0:v -map 0:v -map 1:a${audio === "shared" ? "" : " -map 1:a"}`;
      const words = `-v error ${PICTURES} -f lavfi -i sine -t 4 ${maps} ${ENCODERS.h264} -b:v 200k -s:v:1 64x36 -c:a aac -f hls -hls_playlist_type vod -master_pl_name master.m3u8`;
      await succeeds(show.run("ffmpeg", [...words.split(" "), "-var_stream_map", variants, "rung%v.m3u8"]));
      const began = performance.now();
      await succeeds(await show.broadcast("--input", "master.m3u8", "--no-port-mapping"));
      assert.ok(performance.now() - began > 3900);
      await succeeds(show.mixcast("archive", "export", "--data", "data", "--event", "last", "--out", "all.mp4"));
      const exported = await show.decode("all.mp4");
      assert.equal(exported.video.length, 100);
      assert.ok(exported.audio.length >= 172);
    }));
}
