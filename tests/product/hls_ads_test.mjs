// An input whose playlists have an ad stitched in, which was packed apart from the show. And one whose variants change.
import assert from "node:assert/strict";
import { existsSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Show, until } from "./harness.mjs";
import { framesOf, makeLadderClip, pack, startNginx } from "./packager.mjs";
import { succeeds } from "./pair.mjs";
import { serve } from "./sites.mjs";

const story = (name, tell) => test(name, () => Show.of(tell));
const SEQUENCE = ["show 0", "show 1", "ad 0", "ad 1", "show 2", "show 3"].map((each) => each.split(" "));

// The audio of a segment of MPEG-TS as ADTS, behind the ID3 tag that has its timestamp.
async function packAudio(show, path) {
  const stamp = await succeeds(show.run("ffprobe", `-v error -show_entries stream=start_pts -of default=nw=1:nk=1 ${path}`.split(" ")));
  await succeeds(show.ffmpeg(`-i ${path} -c copy -f adts ${path}.adts`));
  const frame = Buffer.concat([Buffer.from("PRIV\0\0\0\x35\0\0com.apple.streaming.transportStreamTimestamp\0"), Buffer.alloc(8)]);
  frame.writeBigUInt64BE(BigInt(parseInt(stamp)), frame.length - 8);
  return Buffer.concat([Buffer.from("ID3\x04\0\0\0\0\0\x3f"), frame, readFileSync(join(show.folder, `${path}.adts`))]);
}

const KINDS = {
  "fMP4 with another init segment": { options: () => "-hls_segment_type fmp4", endings: ["m4s", "m4s", "m4s"] },
  "MPEG-TS with other PIDs, and packed audio": { options: (folder) => (folder === "ad" ? "-hls_segment_options mpegts_start_pid=1000:mpegts_pmt_start_pid=90" : ""), endings: ["ts", "ts", "ts.aac"] },
};

for (const [kind, { options, endings }] of Object.entries(KINDS)) {
  story(`an ad in ${kind} is recorded in its place, with every picture and its audio`, async (show) => {
    await Promise.all([makeLadderClip(show, "show.mp4", 8), makeLadderClip(show, "ad.mp4", 4, { picture: "testsrc", options: "-b:v:0 400k -profile:v main -coder 0" })]);
    for (const folder of ["show", "ad"]) await succeeds(pack(show, `-i ${folder}.mp4`, { folder, isAudioApart: true, options: options(folder) }));
    const made = new Map();
    if (endings[2] === "ts.aac") for (const [folder, n] of SEQUENCE) made.set(`/${folder}/v2/index${n}.ts.aac`, await packAudio(show, `hls/${folder}/v2/index${n}.ts`));
    let began = Infinity;
    const playlist = (track, count) => {
      const entries = SEQUENCE.slice(0, count).map(([folder, n], i) => {
        const isSeam = folder !== SEQUENCE[i - 1]?.[0];
        const init = isSeam && endings[track] === "m4s" ? `#EXT-X-MAP:URI="/${folder}/v${track}/init_${track}.mp4"\n` : "";
        return `${isSeam && i > 0 ? "#EXT-X-DISCONTINUITY\n" : ""}${init}#EXTINF:2,\n/${folder}/v${track}/index${n}.${endings[track]}\n`;
      });
      return `#EXTM3U\n#EXT-X-TARGETDURATION:2\n${entries.join("")}${count > SEQUENCE.length ? "#EXT-X-ENDLIST\n" : ""}`;
    };
    const url = await serve(show, ({ url }, answer) => {
      const track = url.match(/v(\d)\/index.m3u8/)?.[1];
      answer.end(track ? playlist(track, Math.max(0, Math.floor((Date.now() - began) / 2000))) : (made.get(url) ?? readFileSync(join(show.folder, "hls", url))));
    });
    const origin = await show.broadcast("--input", `${url}show/master.m3u8`, "--no-port-mapping");
    began = Date.now();
    await origin.says(/has stopped publishing/);
    await show.endEvent();
    await succeeds(origin);

    await succeeds(show.mixcast("archive", "export", "--data", show.data, "--rung", "180p", "--out", "export.ts"));
    const [own, ad] = [await framesOf(show, "show.mp4", "v:1"), await framesOf(show, "ad.mp4", "v:1")];
    assert.deepEqual(await framesOf(show, "export.ts", "v"), [...own.slice(0, 120), ...ad, ...own.slice(120)]);
    const probe = await succeeds(show.run("ffprobe", "-v error -count_packets -show_entries stream=start_time,nb_read_packets:stream_tags=language -of json export.ts".split(" ")));
    const [video, audio] = JSON.parse(probe).streams;
    assert.equal(audio.tags.language, "spa");
    assert.ok(Math.abs(audio.start_time - video.start_time) < 0.1 && Math.abs((audio.nb_read_packets * 1024) / 48_000 - 12) < 0.2, probe);
  });
}

story("a packager that comes back with other variants is followed", async (show) => {
  await makeLadderClip(show, "show.mp4", 6);
  const cdn = await startNginx(show);
  const origin = await show.broadcast("--input", `${cdn.url}live/master.m3u8`, "--no-port-mapping");
  await succeeds(pack(show, "-re -i show.mp4"));
  await origin.says(/has stopped publishing/);
  rmSync(join(show.folder, "hls/live/v0"), { recursive: true });
  await succeeds(show.ffmpeg("-re -i show.mp4 -map 0:v:0 -map 0:a -c copy -f hls -hls_time 2 -hls_flags temp_file -master_pl_name master.m3u8 hls/live/only.m3u8"));
  assert.ok(existsSync(join(show.folder, "hls/live/only2.ts")));
  await until("the second run is out", () => origin.err.match(/has stopped publishing/g).length === 2);
  await show.endEvent();
  await succeeds(origin);
  await succeeds(show.mixcast("archive", "export", "--data", show.data, "--out", "export.ts"));
  const frames = await framesOf(show, "show.mp4", "v:0");
  assert.deepEqual(await framesOf(show, "export.ts", "v"), [...frames, ...frames]);
});
