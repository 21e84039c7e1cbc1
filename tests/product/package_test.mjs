// The Debian package, unpacked outside the checkout. `make test-package` also installs it in a new system.
import assert from "node:assert/strict";
import { execFileSync, execSync } from "node:child_process";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Show } from "./harness.mjs";
import { isolate } from "./internet.mjs";

isolate();
execSync("ip link set lo up");

const CHECKOUT = fileURLToPath(new URL("../..", import.meta.url));
const BUILD = process.env.MIXCAST_BUILD;

test("the package's programs run an event without the checkout", () =>
  Show.of(async (show) => {
    const deb = execFileSync(join(CHECKOUT, "packaging/build-deb"), [BUILD]).toString().match(/mixcast_\S+\.deb/)[0];
    execFileSync("dpkg-deb", ["--extract", join(BUILD, deb), join(show.folder, "root")]);
    const manual = join(show.folder, "root/usr/share/doc/mixcast");
    const links = readdirSync(manual).filter((name) => /^[a-z].*\.md$/.test(name))
      .flatMap((name) => Array.from(readFileSync(join(manual, name), "utf8").matchAll(/\]\((?!http|#|\.\.\/journal)([^)#]+)/g), (link) => link[1]));
    assert.deepEqual([...links, "CHANGELOG.md"].filter((link) => !existsSync(join(manual, link))), []);
    const hide = ["--mount", "sh", "-ec", 'mount -t tmpfs none "$0"; exec "$@"', CHECKOUT];
    show.mixcast = (...args) => show.run("unshare", [...hide, join(show.folder, "root/usr/bin/mixcast"), ...args]);

    const origin = await show.broadcast("--input", "test");
    const viewer = await show.watch();
    const { video } = await show.decode(`${viewer.url}live.ts -frames:v 60`);
    assert.equal(new Set(video).size, 60);
    const wasm = await fetch(`http://${show.origin}:7700/viewer.wasm`);
    assert.ok(WebAssembly.validate(await wasm.arrayBuffer()));

    await show.endEvent();
    assert.equal(await origin.exited, 0, origin.err);
    const recording = show.mixcast("archive", "export", "--data", show.data, "--out", "show.mp4");
    assert.equal(await recording.exited, 0, recording.err);
    assert.ok((await show.decode("show.mp4")).video.join().includes(video.join()));
  }));
