// RTMPS, SRT with mixcast as the caller, and the flags of inputs.
import assert from "node:assert/strict";
import { test } from "node:test";

import { MIXCAST, Show } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const KEY = "streamkey123";

async function assertRecorded(show, origin) {
  await origin.says(/has stopped publishing/);
  await show.endEvent();
  await succeeds(origin);
  await succeeds(show.run("sh", ["-c", `${MIXCAST} archive export --data ${show.data} >export.ts`]));
  assert.deepEqual((await show.decode("export.ts")).video, (await show.decode("clip.ts")).video);
}

test("RTMPS takes the right key only, and its audio gets a language", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 3);
    const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out chain.pem -subj /CN=origin -addext subjectAltName=IP:${show.origin}`;
    await succeeds(show.run("openssl", request.split(" ")));
    const flags = ["--no-port-mapping", "--stream-key", KEY, "--web-cert", "chain.pem", "--web-key", "key.pem", "--language", "kor"];
    const origin = await show.broadcast("--input", `rtmps://${show.origin}:1936`, ...flags);
    const server = await origin.printed("OBS server");
    const send = (url) => show.ffmpeg(`-re -i clip.ts -c copy -f flv -tls_verify 1 -ca_file chain.pem ${url}`);
    assert.notEqual(await send(`${server}/another-key`).exited, 0);
    await origin.says(/refused RTMPS from .*wrong stream key/);
    assert.notEqual(await send(`${server.replace("rtmps", "rtmp")}/${KEY}`).exited, 0);
    await succeeds(send(`${server}/${KEY}`));
    await assertRecorded(show, origin);
    assert.match(await succeeds(show.run("ffprobe", "-v error -show_entries stream_tags=language export.ts".split(" "))), /language=kor/);
  }));

test("an encoder that listens is called until it has the right passphrase", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 3);
    const address = `srt://${show.newHost()}:5000`;
    const listens = (passphrase) => show.ffmpeg(`-re -i clip.ts -c copy -f mpegts ${address}?mode=listener&passphrase=${passphrase}&linger=30`);
    const wrong = listens("another-passphrase");
    const origin = await show.broadcast("--no-port-mapping", "--input", `${address}?mode=caller&passphrase=${KEY}&latency=500`);
    await origin.says(/the SRT call .* has failed .*passphrase/);
    await wrong.stop("SIGKILL");
    await succeeds(listens(KEY));
    await assertRecorded(show, origin);
    assert.ok(!(origin.out + origin.err).includes(KEY));
  }));

test("flags that cannot work are refused at once", () =>
  Show.of(async (show) => {
    for (const [flags, cause] of [
      ["--transcode 480", /not HEIGHT:KBPS/],
      ["--transcode 481:900", /even number/],
      ["--transcode 480:900 --transcode 360:900", /lower bitrate/],
      ["--transcode 480:900 --rung a --rung b --rung c", /which makes 2/],
      ["--transcode 480:900 --program 1 --program 2", /one program/],
      ["--language english", /ISO 639-2/],
      ["--language eng --input test", /for an RTMP input/],
      [`--input rtmps://${show.origin}:1936`, /requires --web-cert/],
      [`--input srt://${show.origin}:5000?passphrase=${KEY}`, /are for mode=caller/],
      [`--input srt://${show.origin}:5000?mode=caller&latency=500000`, /in ms/],
    ]) {
      const origin = show.mixcast("broadcast", "--no-port-mapping", "--data", show.data, "--listen", `${show.origin}:7700`, ...flags.split(" "));
      await origin.says(cause);
      assert.notEqual(await origin.exited, 0);
    }
  }));
