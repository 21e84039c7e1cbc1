// An HLS input is fetched as one player would: with one jar of cookies, the URL's password, and keys that a playlist holds.
import assert from "node:assert/strict";
import { createCipheriv } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Show, until } from "./harness.mjs";
import { framesOf, makeLadderClip, pack } from "./packager.mjs";
import { succeeds } from "./pair.mjs";
import { serve } from "./sites.mjs";

const KEY = Buffer.from("sixteen key byte");

test("segments that need the master's cookie, the password and an inline key all come, and no secret gets out", () =>
  Show.of(async (show) => {
    await makeLadderClip(show, "show.mp4", 3);
    await succeeds(pack(show, "-i show.mp4", { seconds: 1 }));
    const [refused, elsewhere] = [[], []];
    let count = 0;
    const sendSegment = (path, answer) => {
      const cipher = createCipheriv("aes-128-cbc", KEY, Buffer.alloc(16));
      answer.setHeader("Content-Encoding", "aws-chunked").end(Buffer.concat([cipher.update(readFileSync(join(show.folder, "hls", path))), cipher.final()]));
    };
    const other = await serve(show, ({ url, headers }, answer) => {
      elsewhere.push(headers.authorization);
      sendSegment(url, answer);
    });
    const site = await serve(show, ({ url, headers }, answer) => {
      if (url.endsWith("master.m3u8")) return answer.setHeader("Set-Cookie", "pass=yes; Path=/").end(readFileSync(join(show.folder, "hls", url)));
      if (url.endsWith(".m3u8")) {
        const entries = Array.from({ length: count }, (_, at) => `#EXTINF:1,\n${at === 2 ? other : site}${url.slice(1, -5)}${at}.ts\n`);
        return answer.end(`#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-KEY:METHOD=AES-128,IV=0x0,URI="data:;base64,${KEY.toString("base64")}"\n${entries.join("")}${elsewhere.length > 1 ? "#EXT-X-ENDLIST\n" : ""}`, () => asked.push(url));
      }
      if (headers.cookie === "pass=yes" && headers.authorization === `Basic ${btoa("user:s3cret")}`) return sendSegment(url, answer);
      refused.push(url);
      answer.writeHead(403).end();
    });
    const asked = [];
    const origin = await show.broadcast("--input", `${site.replace("//", "//user:s3cret@")}live/master.m3u8`, "--no-port-mapping");
    await until("both playlists are followed", () => asked.filter((url) => url.includes("v1")).length > 2);
    count = 3;
    await origin.says(/has stopped publishing/);
    await show.endEvent();
    await succeeds(origin);
    await succeeds(show.mixcast("archive", "export", "--data", show.data, "--out", "export.ts"));
    assert.deepEqual(await framesOf(show, "export.ts", "v"), await framesOf(show, "show.mp4", "v:0"));
    assert.deepEqual([refused, [...new Set(elsewhere)]], [[], [undefined]]);
    assert.ok(!origin.err.includes("s3cret") && !origin.err.includes(KEY.toString("base64")));
  }));
