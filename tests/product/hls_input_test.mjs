// `broadcast` takes a packager's live HLS as its input.
import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { test } from "node:test";

import { startViewer } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { framesOf, makeLadderClip, pack, startNginx, underAes } from "./packager.mjs";
import { succeeds } from "./pair.mjs";
import { assertDurable, recordEvents } from "./promises.mjs";
import { serve } from "./sites.mjs";

const story = (name, tell) => test(name, () => Show.of(tell));
const countOf = (text, pattern) => text.match(pattern)?.length ?? 0;

const PACKINGS = {
  "MPEG-TS under AES-128": (show) => ({ options: underAes(show) }),
  "fMP4 with its audio apart": () => ({ isAudioApart: true, options: "-hls_segment_type fmp4" }),
  "byte ranges of MPEG-TS": () => ({ flags: "single_file" }),
};

for (const [name, packing] of Object.entries(PACKINGS)) {
  story(`${name} becomes a ladder with every frame, across a restart of the packager with the same file names`, async (show) => {
    await Promise.all([makeLadderClip(show, "one.mp4", 10), makeLadderClip(show, "two.mp4", 6, { picture: "testsrc" })]);
    const cdn = await startNginx(show, "location = /entry { return 302 /live/master.m3u8; }");
    const record = recordEvents(show, "origin");
    const origin = await show.broadcast("--input", `${cdn.url}entry`, "--events", record.path, "--no-port-mapping");
    await origin.says(/waiting for the packager: .* 404/);
    const viewer = startViewer(show, "viewer", "--rung", "180p");
    for (const [round, clip] of ["one.mp4", "two.mp4"].entries()) {
      await succeeds(pack(show, `-re -i ${clip}`, { listed: 3, ...packing(show) }));
      await until("all of it is published", () => countOf(origin.err, /has stopped publishing/g) > round);
    }
    assert.match(origin.err, /has begun anew/);
    assert.deepEqual(record.of("ladder").at(-1).rungs.map((rung) => rung.name), ["270p", "180p", "audio"]);
    await show.endEvent();
    await succeeds(origin);
    assertDurable(show, record);
    assert.ok(viewer.of("played").some(({ rung }) => rung === "180p"));

    for (const [rung, track] of [["270p", "v:0"], ["180p", "v:1"]]) {
      await succeeds(show.mixcast("archive", "export", "--data", show.data, "--rung", rung, "--out", `${rung}.ts`));
      assert.deepEqual(await framesOf(show, `${rung}.ts`, "v"), [...(await framesOf(show, "one.mp4", track)), ...(await framesOf(show, "two.mp4", track))]);
    }
    const [sent, kept] = [(await framesOf(show, "one.mp4", "a")).length + (await framesOf(show, "two.mp4", "a")).length, (await framesOf(show, "180p.ts", "a")).length];
    assert.ok(kept >= sent && kept < sent + 10, `the export has ${kept} of ${sent} frames of audio`);
  });
}

story("an End while a segment is going out leaves none of it out", async (show) => {
  await makeLadderClip(show, "one.mp4", 12);
  const cdn = await startNginx(show);
  const origin = await show.broadcast("--input", `${cdn.url}live/master.m3u8`, "--no-port-mapping");
  await origin.says(/waiting for the packager/);
  await succeeds(pack(show, "-i one.mp4", { seconds: 12, flags: "temp_file+omit_endlist" }));
  await origin.says(/video is coming in/);
  await show.endEvent();
  await succeeds(origin);
  await succeeds(show.mixcast("archive", "export", "--data", show.data, "--rung", "270p", "--out", "top.ts"));
  assert.deepEqual(await framesOf(show, "top.ts", "v"), await framesOf(show, "one.mp4", "v:0"));
});

story("what is not supported is refused at the start, by its name", async (show) => {
  const media = (lines) => `#EXTM3U\n#EXT-X-TARGETDURATION:2\n${lines}\n#EXTINF:2,\na.ts?n=1\n`;
  const eight = Array.from({ length: 8 }, (_, i) => `#EXT-X-STREAM-INF:BANDWIDTH=${i + 1}000\nv${i}.m3u8\n`).join("");
  const cases = [
    ["--input", '<?xml version="1.0"?><MPD>', /DASH/],
    ["--carry", "<html>", /no HLS playlist/],
    ["--carry", media("#EXT-X-PLAYLIST-TYPE:VOD"), /video on demand/],
    ["--carry", media('#EXT-X-DEFINE:NAME="a",VALUE="b"'), /EXT-X-DEFINE/],
    ["--input", media('#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://k",KEYFORMAT="com.apple.streamingkeydelivery"'), /SAMPLE-AES for com.apple.*--carry/],
    ["--carry", media("#EXTINF:2,\na.ts?n=0"), /only in the query/],
    ["--carry", `#EXTM3U\n${eight}`, /8 variants.*--program/],
    ["--input", '#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="av01.0.04M.08"\nv.m3u8\n', /av01/],
    ["--input", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nfile:///show/v.m3u8\n", /not an http or https URL/],
  ];
  const url = await serve(show, ({ url }, answer) => answer.end(cases[parseInt(url.slice(1))][1]));
  for (const [index, [flag, , message]] of cases.entries()) {
    rmSync(show.data, { recursive: true, force: true });
    const origin = show.mixcast("broadcast", "--data", show.data, "--listen", `${show.origin}:7700`, "--control", `${show.origin}:8701`, "--no-port-mapping", flag, `${url}${index}.m3u8?s3cret`);
    assert.notEqual(await origin.exited, 0);
    assert.match(origin.err, message);
    assert.doesNotMatch(origin.err, /s3cret/);
  }
});
