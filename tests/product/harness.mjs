// Real mixcast processes on loopback. Each Show has a 127.x.y.0/24 of its own, so that tests can run at once.
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const MIXCAST = join(process.env.MIXCAST_BUILD, "bin/mixcast");

// Resolves to the first truthy value of `probe`. The limit is only there to end a test that has failed.
export async function until(what, probe, limitS = 40) {
  let failure = "";
  for (const end = Date.now() + limitS * 1000; Date.now() < end; await sleep(50)) {
    try {
      const value = await probe();
      if (value) return value;
    } catch (error) {
      failure = ` (${error.message})`;
    }
  }
  throw new Error(`timed out waiting until ${what}${failure}`);
}

// Marks a check as expected to fail, for a bug in docs/open-bugs.md. It turns the test red once it holds.
export async function knownIssue(check) {
  const failure = await check().then(() => null, (error) => error);
  if (!failure) throw new Error("This known issue no longer shows. Make this a plain test, and take the issue out of docs/open-bugs.md.");
  if (failure.code !== "ERR_ASSERTION") throw failure;
  console.log(`Failed as expected: ${failure.message}`);
}

export const getJson = async (url) => (await fetch(url)).json();

export class Program {
  out = "";
  err = "";

  constructor(command, args, options) {
    this.child = spawn(command, args.map(String), options);
    this.child.stdout?.on("data", (text) => (this.out += text));
    this.child.stderr.on("data", (text) => (this.err += text));
    this.exited = once(this.child, "close").then(([code, signal]) => code ?? signal);
  }

  // What follows a label in the addresses that it prints.
  printed(label) {
    return until(`it prints "${label}"`, () => {
      const found = this.out.match(new RegExp(`^  ${label} +(.+)\n`, "m"));
      if (!found) throw new Error(this.err);
      return found[1];
    });
  }

  says(pattern) {
    return until(`it says ${pattern}`, () => {
      if (!pattern.test(this.err)) throw new Error(this.err);
      return true;
    });
  }

  stop(signal = "SIGTERM") {
    this.child.kill(signal);
    return this.exited;
  }
}

// Ends every wait shortly before ctest would kill the script, so that a story that hangs leaves its logs too.
const deadline = new Promise((_, reject) => {
  const limitS = process.env.MIXCAST_DEADLINE_S;
  if (limitS) setTimeout(() => reject(new Error(`the script has run for ${limitS} s`)), limitS * 1000).unref();
});
deadline.catch(() => {});

const folderOf = (network) => join(tmpdir(), `mixcast-product-${network}`);

// A network is taken for as long as its folder exists.
function takeNetwork() {
  const network = `127.${randomInt(16, 255)}.${randomInt(255)}`;
  return mkdirSync(folderOf(network), { recursive: true, mode: 0o700 }) ? network : takeNetwork();
}

export class Show {
  #network = takeNetwork();
  folder = folderOf(this.#network);
  data = join(this.folder, "data");
  #hosts = 1;
  #cleanUps = [];
  #programs = [];
  origin = `${this.#network}.1`;
  enter = []; // The command under which mixcast runs.
  atEventEnd = ["--exit-at-end"];

  // Runs `story` with a new Show. Only a story that fails leaves anything behind: its folder, with each program's log.
  static async of(story) {
    const show = new Show();
    let passed = false;
    try {
      const result = await Promise.race([story(show), deadline]);
      passed = true;
      return result;
    } finally {
      if (!passed) show.#keepLogs();
      for (const cleanUp of show.#cleanUps.reverse()) await cleanUp();
      if (passed) rmSync(show.folder, { recursive: true, force: true });
    }
  }

  #keepLogs() {
    for (const [index, { child, out, err }] of this.#programs.entries()) {
      const command = `$ ${child.spawnargs.join(" ")}`;
      writeFileSync(join(this.folder, `program-${index}.log`), `${command}\n${out.slice(-100_000)}\n${err}`);
      if (err) console.log(`${command.slice(0, 200)}\n${err.slice(-600)}`);
    }
    console.log(`The story's files and logs are kept in ${this.folder}`);
  }

  atEnd(cleanUp) {
    this.#cleanUps.push(cleanUp);
  }

  newHost() {
    return `${this.#network}.${++this.#hosts}`;
  }

  run(command, args, options = {}) {
    const program = new Program(command, args, { cwd: this.folder, ...options });
    this.#programs.push(program);
    this.atEnd(() => program.stop("SIGKILL"));
    return program;
  }

  mixcast(...args) {
    const [command, ...rest] = [...this.enter, MIXCAST, ...args];
    return this.run(command, rest);
  }

  // Compiles C that stands in for functions of libc, and returns the setting that has a program load it.
  preload(source) {
    const headers = ["errno.h", "sys/syscall.h", "unistd.h"].map((name) => `#include <${name}>\n`).join("");
    execFileSync("cc", "-shared -fPIC -o preload.so -x c -".split(" "), { cwd: this.folder, input: headers + source });
    return `LD_PRELOAD=${join(this.folder, "preload.so")}`;
  }

  ffmpeg(words, options) {
    return this.run("ffmpeg", `-nostdin -v error ${words}`.split(" "), options);
  }

  async broadcast(...flags) {
    const at = (port) => `${this.origin}:${port}`;
    const program = this.mixcast("broadcast", "--data", this.data, "--listen", at(7700), "--control", at(8701), ...this.atEventEnd, ...flags);
    this.page = await program.printed("Link to share");
    this.link = await program.printed("Link for relays");
    this.control = readFileSync(resolve(this.folder, this.data, "addresses.txt"), "utf8").match(/Control room +(.+)/)[1];
    return program;
  }

  async watch(...flags) {
    const host = this.newHost();
    const program = this.mixcast("watch", this.link, "--listen", `${host}:7000`, "--http", `${host}:8700`, ...flags);
    const url = await program.printed("Watch here");
    return Object.assign(program, { host, url, status: () => getJson(`${url}status.json`) });
  }

  audience(count, ...flags) {
    return Promise.all(Array.from({ length: count }, () => this.watch(...flags)));
  }

  controlRoom() {
    return getJson(`${this.control}status.json`);
  }

  // What `mixcast ticket` prints.
  async ticket(...flags) {
    const office = this.mixcast("ticket", "--key", join(this.data, "event.key"), ...flags);
    if ((await office.exited) !== 0) throw new Error(office.err);
    return office.out.trim();
  }

  endEvent() {
    return fetch(`${this.control}end`, { method: "POST" });
  }

  // H.264 with B-frames and AAC, about 600 kbit/s as MPEG-TS. Without noise substitution, what sound decodes to
  // does not depend on where decoding began.
  async makeClip(name, seconds, keyframeInterval = 30, rate = "-b:v 400k") {
    const sources = "-f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i anoisesrc=r=48000:a=0.1";
    const video = `-c:v libx264 -preset veryfast -g ${keyframeInterval} -sc_threshold 0 ${rate}`;
    const encoder = this.ffmpeg(`${sources} -t ${seconds} ${video} -c:a aac -aac_pns 0 ${name}`);
    if ((await encoder.exited) !== 0) throw new Error(encoder.err);
  }

  // A checksum of each decoded picture, and of each decoded piece of sound.
  async decode(input) {
    const decoder = this.ffmpeg(`-threads 1 -i ${input} -map 0:v -map 0:a -copyts -fps_mode passthrough -f framemd5 -`);
    await decoder.exited;
    const of = (stream) => [...decoder.out.matchAll(new RegExp(`^${stream},.* (\\w{32})`, "gm"))].map((line) => line[1]);
    return { video: of(0), audio: of(1) };
  }
}
