// The control room, /healthz and the terminals say what viewers really get.
import assert from "node:assert/strict";
import { readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Show, sleep, until } from "./harness.mjs";

const health = async (show) => {
  const response = await fetch(`http://${show.origin}:9700/healthz`);
  return `${response.status} ${await response.text()}`;
};

function roomShows(show, state, pattern) {
  return until(`the control room is ${state}, with ${pattern}`, async () => {
    const room = await show.controlRoom();
    if (room.state === state && pattern.test(room.warnings.join())) return room;
    throw new Error(`${room.state}: ${room.warnings}`);
  });
}

test("an audience that is short of upload turns it red", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 60);
    await show.broadcast("--input", "clip.ts", "--upload-kbps", 1500, "--metrics", `${show.origin}:9700`);
    const viewers = await show.audience(8, "--no-upload");
    await roomShows(show, "failing", /bitrate to \d+ kbit.*too little upload/);
    assert.match(await health(show), /^503 .*too little upload/);
    await until("a fan's terminal says so", () => viewers.some(({ err }) => /no upload to spare|too late|no video/.test(err)));
  }));

test("a codec that browsers cannot play is named", () =>
  Show.of(async (show) => {
    const origin = await show.broadcast("--input", `udp://${show.origin}:9000`, "--metrics", `${show.origin}:9700`);
    await origin.says(/waiting for video from the encoder/);
    const send = async (flags, check) => {
      const sources = "-re -f lavfi -i testsrc2=size=160x90:rate=30 -f lavfi -i sine";
      const encoder = show.ffmpeg(`${sources} -g 30 ${flags} -flush_packets 1 -f mpegts udp://${show.origin}:9000?pkt_size=1316&localport=9001&localaddr=${show.origin}`);
      await check();
      await encoder.stop("SIGKILL");
    };
    await send("-vn -shortest -c:a aac", () => origin.says(/sound but no video/));
    await send("-c:v libx265 -tune zerolatency -c:a aac", async () => {
      await roomShows(show, "failing", /HEVC.*libx264/);
      await until("it is not healthy", async () => /^503 The video is HEVC/.test(await health(show)));
    });
    const h264 = "-c:v libx264 -tune zerolatency";
    await send(`${h264} -pix_fmt yuv444p -c:a aac`, () => roomShows(show, "impaired", /4:4:4/));
    await send(`${h264} -intra-refresh 1 -c:a aac`, () => roomShows(show, "failing", /not IDR frames/));
    await send(`${h264} -c:a mp2`, () => roomShows(show, "impaired", /sound is MPEG audio/));
    await send("-c:v libx264 -x264-params open-gop=1:scenecut=0:b-adapt=0 -c:a aac", () => roomShows(show, "failing", /not IDR frames/));
    await send(`${h264} -c:a aac`, () => roomShows(show, "live", /^$/));
    assert.equal(await origin.stop("SIGINT"), 0);
    assert.match(origin.err, /NOT ended/);
  }));

test("sound that goes on without a picture is not healthy", () =>
  Show.of(async (show) => {
    const origin = await show.broadcast("--input", "-", "--metrics", `${show.origin}:9700`);
    const sources = "-f lavfi -i testsrc2=size=160x90:rate=30:d=2 -re -f lavfi -i sine=d=60";
    const words = `${sources} -c:v libx264 -tune zerolatency -c:a aac -flush_packets 1 -f mpegts -`;
    show.ffmpeg(words, { stdio: ["ignore", origin.child.stdin, "pipe"] });
    await until("it is not healthy", async () => /^503 .*picture has stopped/.test(await health(show)));
    assert.equal((await show.controlRoom()).badge, "No picture");
  }));

test("sound that MPEG-TS has no name for is named", () =>
  Show.of(async (show) => {
    const sources = "-f lavfi -i testsrc2=size=160x90:rate=30 -f lavfi -i sine=r=8000";
    const origin = await show.broadcast("--input", "-");
    show.ffmpeg(`-re ${sources} -g 30 -c:v libx264 -preset ultrafast -c:a pcm_s16le -f mpegts -`, { stdio: ["ignore", origin.child.stdin, "pipe"] });
    await roomShows(show, "impaired", /sound is of an unknown kind/);
  }));

test("a slow disk is called a slow disk", () =>
  Show.of(async (show) => {
    const slow = show.preload(`int fdatasync(int fd) { return sleep(access("slow", F_OK) ? 0 : 3), syscall(SYS_fdatasync, fd); }`);
    show.enter = ["env", slow, "ASAN_OPTIONS=verify_asan_link_order=0"];
    await show.makeClip("clip.ts", 45);
    const origin = await show.broadcast("--input", "clip.ts", "--metrics", `${show.origin}:9700`);
    await origin.says(/video is coming in/);
    writeFileSync(join(show.folder, "slow"), "");
    await origin.says(/The disk takes/);
    await until("it is not healthy", async () => /^503 The disk takes/.test(await health(show)));
    assert.equal((await show.controlRoom()).badge, "Disk too slow");
  }));

test("an event is not called ended while its end waits", () =>
  Show.of(async (show) => {
    const hung = show.preload(`int fdatasync(int fd) { while (!access("hung", F_OK)) usleep(10000); return syscall(SYS_fdatasync, fd); }`);
    show.enter = ["env", hung, "ASAN_OPTIONS=verify_asan_link_order=0"];
    show.atEventEnd = [];
    await show.makeClip("clip.ts", 2);
    const origin = await show.broadcast("--input", `udp://${show.origin}:9000`, "--delay-ms", 500, "--metrics", `${show.origin}:9700`);
    show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy -f mpegts udp://${show.origin}:9000?pkt_size=1316`);
    await origin.says(/video is coming in/);
    writeFileSync(join(show.folder, "hung"), "");
    await origin.says(/The disk takes/);
    await show.endEvent();
    assert.equal((await roomShows(show, "ending", /The disk takes/)).badge, "Ending");
    assert.match(await health(show), /^503 The disk takes/);
    rmSync(join(show.folder, "hung"));
    await roomShows(show, "ended", /^$/);
  }));

test("an event that has ended says so to /healthz, doctor and watch", () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    const origin = await show.broadcast("--input", "test", "--delay-ms", 500, "--metrics", `${show.origin}:9700`);
    await origin.says(/video is coming in/);
    await show.endEvent();
    await origin.says(/tells latecomers/);
    await sleep(6000); // Longer than /healthz believes a report.
    assert.match(await health(show), /^503 the event has ended/);
    const [doctor, viewer] = [show.mixcast("doctor", show.link), await show.watch()];
    await doctor.exited;
    assert.match(doctor.out, /The event has ended/);
    await viewer.says(/has ended/);
    assert.equal(await origin.stop(), 0);
  }));

test("a relay is no viewer, a lost relay or tracker shows, and names work as addresses", () =>
  Show.of(async (show) => {
    const channel = await show.mixcast("keygen", "--out", "key");
    await channel.exited;
    const [spare, relayHost] = [`localhost:${20000 + (process.pid % 10000)}`, show.newHost()];
    const tracker = show.mixcast("tracker", "--channel", channel.out.trim(), "--listen", spare);
    await show.broadcast("--input", "test", "--key", "key", "--tracker", spare, "--relay", relayHost);
    const link = readFileSync(join(show.data, "addresses.txt"), "utf8").match(/mixcast:\S+/)[0];
    assert.ok(link.includes(`,${spare}/`));
    const relay = show.mixcast("relay", `<${link}>.`, "--listen", `${relayHost}:7000`, "--upload-kbps", 950000);
    const viewer = await show.watch();
    await Promise.all([relay.says(/relaying the stream/), tracker.says(/admitting viewers/), viewer.says(/playing/)]);
    await until("the relay counts as supply only", async () => {
      const now = (await show.controlRoom()).samples.at(-1);
      return now.viewers === 1 && now.relays === 1 && now.supply_kbps > 900000;
    });

    const doctor = show.mixcast("doctor", link.slice(0, -1) + (link.endsWith("0") ? "1" : "0"));
    await Promise.all([relay.stop("SIGKILL"), tracker.stop("SIGKILL")]);
    await roomShows(show, "impaired", new RegExp(`relay ${relayHost}.*tracker 127.0.0.1`));
    assert.match(doctor.out, /mistyped/);
  }));

test("secrets stay out of a log, and mistakes are named", () =>
  Show.of(async (show) => {
    const origin = await show.broadcast("--input", `srt://${show.origin}:8890`, "--log-json");
    assert.doesNotMatch(origin.out + origin.err, /passphrase=|8701/);
    assert.equal(statSync(join(show.data, "addresses.txt")).mode & 0o777, 0o600);
    assert.equal((await fetch(show.control.slice(0, -1))).url, show.control);
    origin.child.kill("SIGHUP");
    await origin.says(/SIGHUP changes nothing/);

    const refusal = async (...words) => {
      const program = show.mixcast(...words);
      assert.notEqual(await program.exited, 0);
      return program.err;
    };
    assert.match(await refusal("broadcast", "--data", show.data, "--listen", `${show.origin}:7700`), /running already/);
    assert.match(await refusal("check", "broadcast", "--data", show.data, "--public", "http://198.51.100.10"), /--public/);
    assert.match(await refusal("check", "broadcast", "--data", "/proc/x"), /--data/);
    assert.match(await refusal("mixcast://127.0.0.1:7/abc"), /cut short/);
    assert.match(await refusal("view", "mixcast://127.0.0.1:7/abc"), /cut short/);
    assert.equal(await show.mixcast("help", "watch").exited, 0);
  }));
