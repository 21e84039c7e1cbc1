// Input that a server had no room for, or never read, fails its event's End and export, and no other event's.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";

import { Api } from "./api.mjs";
import { KEY, story } from "./day.mjs";
import { until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const LOST = /of the input after .* a part may be lost/;
// A machine of 8 MB has room for 1 MB.
const SMALL_MACHINE = `long __sysconf(int);
  long sysconf(int name) { return name == _SC_PHYS_PAGES ? (8 << 20) / __sysconf(_SC_PAGESIZE) : __sysconf(name); }`;

// Its disk says that it has room for 1 MB too.
const SMALL_DISK = `#include <fcntl.h>
  #include <string.h>
  #include <sys/statvfs.h>
  int statvfs(const char* path, struct statvfs* facts) {
    const int file = open(path, O_RDONLY), outcome = fstatvfs(file, facts);
    close(file);
    if (strstr(path, "ahead")) facts->f_bavail = (1 << 20) / facts->f_frsize;
    return outcome;
  }`;

// While the file `hang` is there, mixcast-ingest sleeps in its read of a datagram.
const HANGING = `ssize_t recvfrom(int fd, void* to, size_t size, int flags, void* from, void* from_size) {
    while (size == 65536 && access("hang", F_OK) == 0) pause();
    return syscall(SYS_recvfrom, fd, to, size, flags, from, from_size);
  }`;

// The encoder has got rid of its clip, of which the server reads nothing.
async function sendToHungInput(day, show, index = 0) {
  await show.makeClip("unread.ts", 1, 15, "-b:v 100k");
  writeFileSync(join(show.folder, "hang"), "");
  await show.ffmpeg(`-re -i unread.ts -c copy -f mpegts udp://${day.pair.hosts[index]}:9000?pkt_size=1316`).exited;
}

async function startHanging(day, show) {
  show.enter = ["env", show.preload(HANGING)];
  await day.startAlone("--input", `udp://${day.pair.hosts[0]}:9000`);
}

const [LEAVE, LOSS] = ["\x03", "\x06"];

function logHas(folder, kind) {
  const mark = Buffer.from(`mixcast mark${kind}`, "latin1");
  return readdirSync(folder).some((name) => readFileSync(join(folder, name)).includes(mark));
}

// The origin stays paused. Resolves to the encoder, which waits.
async function overflow(day, show, index) {
  await show.makeClip("large.mp4", 6, 15, "-vf noise=alls=100:allf=t -preset ultrafast -b:v 5000k");
  await day.play(0, index);
  day.pair.servers[index].child.kill("SIGSTOP");
  const encoder = show.ffmpeg(`-i large.mp4 -c copy -f flv rtmp://${day.pair.hosts[index]}:1935/live/${KEY}`);
  await until("the loss is logged", () => logHas(join(show.folder, `data${index}/ahead`), LOSS));
  return { encoder };
}

async function expectNamed(show, index, ...flags) {
  const program = show.mixcast("archive", "export", "--data", `data${index}`, "--out", `lost-${index}-${flags.length}.ts`, ...flags);
  assert.equal(await program.exited, 1);
  assert.match(program.err, LOST);
}

async function expectEndNames(day, show, index) {
  await until("End names it", async () => LOST.test((await day.apis[index].ask("POST", "events/1/end")).body.holes));
  await expectNamed(show, index, "--event", (await day.ask(index, "GET", "events/1")).recording);
}

async function expectNextIsWhole(day, index) {
  await day.ask(index, "PUT", "events/2");
  await day.play(2, index);
  await day.expectExport(index, (await day.ask(index, "POST", "events/2/end")).recording, 2);
}

// While the file `full` is there, no write to a regular file succeeds.
const FULL_DISK = `#include <sys/stat.h>
  static int refuses(int fd) {
    struct stat file;
    return fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && access("full", F_OK) == 0 && (errno = ENOSPC);
  }
  ssize_t write(int fd, const void* from, size_t size) { return refuses(fd) ? -1 : syscall(SYS_write, fd, from, size); }
  ssize_t pwrite(int fd, const void* from, size_t size, off_t at) { return refuses(fd) ? -1 : syscall(SYS_pwrite64, fd, from, size, at); }`;

const outgrowsTheMemory = (then) => async (day, show) => {
  show.enter = ["env", show.preload(SMALL_MACHINE)];
  await day.startAlone();
  await show.makeClip("match1.mp4", 6, 15, "-vf noise=alls=100:allf=t -preset ultrafast -b:v 5000k");
  const [server] = day.pair.servers;
  await until("its input has a label", () => readdirSync(join(show.folder, "data0/ahead")).includes("take"));
  server.child.kill("SIGSTOP");
  await succeeds(show.ffmpeg(`-i match1.mp4 -c copy -f flv rtmp://${day.pair.hosts[0]}:1935/live/${KEY}`));
  await until("the encoder's leave is logged", () => logHas(join(show.folder, "data0/ahead"), LEAVE));
  await then(server, day);
  await day.expectExport(0, (await day.ask(0, "POST", "events/1/end")).recording, 1);
};

describe("A backlog that outgrows the memory", { concurrency: true }, () => {
  story("waits on the disk", outgrowsTheMemory((server) => server.child.kill("SIGCONT")));
  story("outlives a crash", outgrowsTheMemory((server, day) => server.stop("SIGKILL").then(() => day.startAlone())));
});

describe("Input without room", { concurrency: true }, () => {
  story("is named once the origin goes on", async (day, show) => {
    show.enter = ["env", show.preload(`${SMALL_DISK}\n${SMALL_MACHINE}`)];
    await day.startAlone();
    const { encoder } = await overflow(day, show, 0);
    day.pair.servers[0].child.kill("SIGCONT");
    await encoder.exited;
    await expectEndNames(day, show, 0);
    await expectNextIsWhole(day, 0);
  });

  story("is named if the origin never does", async (day, show) => {
    show.enter = ["env", show.preload(`${SMALL_DISK}\n${SMALL_MACHINE}`)];
    await day.startAlone();
    await overflow(day, show, 0);
    await day.pair.servers[0].stop("SIGKILL");
    await expectNamed(show, 0);
    await day.startAlone();
    await expectEndNames(day, show, 0);
  });

  story("is named if the disk is full, and the server exits for that", async (day, show) => {
    show.enter = ["env", show.preload(FULL_DISK)];
    await day.startAlone();
    await day.play(0, 0);
    const [server] = day.pair.servers;
    server.child.kill("SIGSTOP");
    writeFileSync(join(show.folder, "full"), "");
    await day.play(1, 0);
    await until("the log says that it is short", () => readdirSync(join(show.folder, "data0/ahead")).some((name) => name.endsWith(".short")));
    server.child.kill("SIGCONT");
    assert.equal(await server.exited, 1);
    rmSync(join(show.folder, "full"));
    await expectNamed(show, 0);
    await day.startAlone();
    await expectEndNames(day, show, 0);
    await expectNextIsWhole(day, 0);
  });

  story("is named by a partner that did not get it either", async (day, show) => {
    day.pair.startEtcd();
    show.enter = ["env", show.preload(`${SMALL_DISK}\n${SMALL_MACHINE}`)];
    await day.start(0, 1);
    const [acting, other] = await day.elected();
    const { encoder } = await overflow(day, show, acting);
    await encoder.stop("SIGKILL");
    day.pair.servers[acting].child.kill("SIGCONT");
    for (const index of [acting, other]) await expectEndNames(day, show, index);
  });
});

story("Packets that SRT gives up are named", async (day, show) => {
  const [host, line] = [day.pair.hosts[0], createSocket("udp4").bind(0, show.newHost()).unref()];
  await once(line, "listening");
  let encoder;
  line.on("message", (bytes, from) => {
    if (from.port === 8890) return line.send(bytes, encoder.port, encoder.address);
    encoder = from;
    const isMessage30 = bytes[0] < 0x80 && bytes.readUInt16BE(6) === 30;
    if (!isMessage30) line.send(bytes, 8890, host);
  });
  await day.startAlone("--input", `srt://${host}:8890`);
  await show.makeClip("match.ts", 3, 15);
  const { address, port } = line.address();
  show.ffmpeg(`-re -stream_loop -1 -i match.ts -c copy -f mpegts srt://${address}:${port}?passphrase=${KEY}`);
  await day.pair.servers[0].says(/lost 1 packet/);
  await expectEndNames(day, show, 0);
  await expectNextIsWhole(day, 0);
});

story("A server that exits after its event answers an End that has holes", async (day, show) => {
  await startHanging(day, show);
  await day.play(0, 0);
  await sendToHungInput(day, show);
  await day.pair.servers[0].stop();
  show.enter = [];
  await day.startAlone("--exit-at-end");
  const { status, body } = await day.apis[0].ask("POST", "events/1/end");
  assert.equal(status, 202);
  assert.match(String(body.holes), LOST);
});

describe("Input that a hung mixcast-ingest has not read", { concurrency: true }, () => {
  story("is named after a stop", async (day, show) => {
    await startHanging(day, show);
    await day.play(0, 0);
    await sendToHungInput(day, show);
    await day.pair.servers[0].stop();
    await expectNamed(show, 0);
  });

  story("is named though it came before the event's first picture, and a stop", async (day, show) => {
    await startHanging(day, show);
    await sendToHungInput(day, show);
    await day.pair.servers[0].stop();
    show.enter = [];
    await day.startAlone();
    await day.play(0, 0);
    await expectEndNames(day, show, 0);
  });

  story("is named by a primary that did not get it", async (day, show) => {
    day.pair.startEtcd();
    show.enter = ["env", show.preload(HANGING)];
    for (const index of [0, 1]) {
      const [host, flags] = [day.pair.hosts[index], ["--no-port-mapping", "--stream-key", KEY]];
      day.apis[index] = new Api((await day.pair.start(index, ...flags, "--input", `rtmp://${host}:1935`, "--input", `udp://${host}:9000`)).control);
    }
    const [acting, other] = await day.elected();
    await day.play(0, 0, 1);
    await sendToHungInput(day, show, other);
    const { status, body } = await day.apis[acting].ask("POST", "events/1/end");
    assert.equal(status, 202, JSON.stringify(body));
    await expectEndNames(day, show, acting);
  });

  story("is named by the End of an event that has no other input", async (day, show) => {
    await startHanging(day, show);
    await sendToHungInput(day, show);
    await until("End names it", async () => (await day.apis[0].ask("POST", "events/1/end")).body.holes);
    rmSync(join(show.folder, "hang"));
    await expectNextIsWhole(day, 0);
  });
});
