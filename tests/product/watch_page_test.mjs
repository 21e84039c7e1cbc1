// Real browsers join an event from its link alone, from homes that are 80 ms apart and lose 0.5%.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gzipSync } from "node:zlib";

import { openInFirefox, openPage, says, untilHeard, untilLive } from "./browser.mjs";
import { MIXCAST, Show, until } from "./harness.mjs";
import { Internet, isolate, skip } from "./internet.mjs";

const DELAY_MS = 2000;
const FOLDER = join(process.env.MIXCAST_BUILD, "watch-page");

if (!existsSync(join(FOLDER, "viewer.wasm"))) skip("the viewer for browsers is not built; `make` builds it");
isolate();

const statusOf = (page) => page.evaluate(() => window.peer.status);

// An origin on a public address. Its uplink is enough for one viewer and a half.
async function stage(show) {
  const internet = new Internet(show, { roundTripMs: 80, loss: 0.005 });
  const server = await internet.home({ nat: "none" });
  Object.assign(show, { origin: server.ip, enter: server.enter });
  const broadcast = (...flags) => show.broadcast("--input", "test", "--upload-kbps", 4500, "--delay-ms", DELAY_MS, ...flags);
  return { internet, broadcast };
}

async function tlsFlags(show) {
  const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key.pem -out chain.pem";
  await show.run("openssl", request.split(" ")).exited;
  return ["--web-cert", "chain.pem", "--web-key", "key.pem"];
}

// The next two seconds that reach the page's player are a run of the archive's segments.
async function assertExact(show, page) {
  const played = await page.evaluate(async () => {
    const { prototype } = ReadableStreamDefaultController;
    const [{ enqueue }, segments] = [prototype, []];
    await new Promise((resolve, reject) => {
      let stream;
      prototype.enqueue = function (segment) {
        enqueue.call(this, segment);
        if (typeof segment.id !== "number") return; // The viewer's own stream has BigInts.
        if (stream !== (stream = this)) segments.length = 0;
        if (segments.length < 60) segments.push(btoa(String.fromCharCode(...segment)));
        else resolve();
      };
      setTimeout(reject, 40_000, new Error("the player got no 60 segments in a row"));
    });
    prototype.enqueue = enqueue;
    return segments;
  });
  const hashes = played.map((text) => createHash("sha256").update(text, "base64").digest("hex"));
  const lines = execFileSync(MIXCAST, ["archive", "list", "--data", show.data]).toString().trim().split("\n");
  const stored = lines.map((line) => JSON.parse(line).sha256);
  // A few segments have the same bytes as an earlier one.
  const first = stored.findIndex((hash, i) => hash === hashes[0] && stored[i + 1] === hashes[1] && stored[i + 2] === hashes[2]);
  assert.deepEqual(hashes, stored.slice(first, first + 60));
}

test("Chromium and Firefox watch and relay, through NATs and an origin's restart", () =>
  Show.of(async (show) => {
    const { internet, broadcast } = await stage(show);
    let origin = await broadcast("--title", "Grand Final & More");
    const pages = [
      await openPage(show, show.page, { home: await internet.home() }),
      await openPage(show, show.page, { home: await internet.home() }),
      await openInFirefox(show, show.page, await internet.home()),
    ];
    const [first, second, firefox] = pages;
    const allLive = () => Promise.all(pages.map((page) => untilLive(page, DELAY_MS)));

    await allLive();
    assert.equal(await first.title(), "Grand Final & More");
    await untilHeard(first);
    assert.ok(await firefox.evaluate(() => document.querySelector("video").mozHasAudio));
    for (const index of pages.keys()) {
      await until("it is linked to all others", async () => {
        const statuses = await Promise.all(pages.map(statusOf));
        assert.equal(statuses[index].neighbors, 3, JSON.stringify(statuses));
        return true;
      });
    }
    await until("browsers supply each other", async () => {
      const all = await Promise.all(pages.map(statusOf));
      return all.filter(({ suppliers }) => suppliers.some((address) => !address.startsWith(show.origin))).length >= 2;
    });
    await Promise.all([second, firefox].map((page) => assertExact(show, page)));

    await origin.stop("SIGKILL");
    await says(first, "#badge", /Waiting|Skipping/);
    origin = await broadcast();
    await allLive();
    await Promise.all([first, firefox].map((page) => assertExact(show, page)));

    execFileSync("env", [...show.enter, "node", "-e", `fetch("${show.control}end", { method: "POST" })`]);
    for (const page of pages) await says(page, "#headline", /has ended/);
    assert.deepEqual([...first.troubles, ...second.troubles], []);
  }));

test("browsers on different trackers call each other, and the loss of a tracker costs no picture", () =>
  Show.of(async (show) => {
    const { internet, broadcast } = await stage(show);
    const servers = [await internet.home({ nat: "none" }), await internet.home({ nat: "none" })];
    await broadcast(...servers.flatMap(({ ip }) => ["--tracker", `${ip}:7700`]));
    const channel = show.link.match(/[0-9a-f]{64}/)[0];
    const trackers = servers.map(({ enter }) =>
      show.run("env", [...enter, MIXCAST, "tracker", "--channel", channel, "--listen", "0.0.0.0:7700", "--metrics", "127.0.0.1:9100"]),
    );
    const metric = ({ enter }, name) => {
      const metrics = execFileSync("env", [...enter, "node", "-e", 'fetch("http://127.0.0.1:9100/metrics").then((reply) => reply.text()).then(console.log)']);
      return Number(metrics.toString().match(new RegExp(`^mixcast_${name} (\\d+)`, "m"))[1]);
    };
    const counted = (server) => `${metric(server, "tracker_browsers")} of ${metric(server, "audience_viewers")}`;
    // The page draws the first tracker in its link. The origin's own is left out of it.
    const open = async (home, ...order) => {
      const page = await openPage(show, "about:blank", { home });
      await page.addInitScript(() => (Math.random = () => 0));
      await page.goto(show.page.replace(/#.*?\//, `#${order.map((index) => `${servers[index].ip}:7700`)}/`));
      return page;
    };

    const pages = [await open(await internet.home(), 0, 1)];
    await untilLive(pages[0], DELAY_MS);
    // The origin would introduce them too, and is quicker whenever a tracker's packet is lost.
    const home = await internet.home();
    const unblock = home.blockUdpTo(show.origin);
    pages.push(await open(home, 1, 0));
    await until("the call and its reply have crossed", () => servers.every((server) => metric(server, "tracker_errands_total") > 0));
    unblock();
    await untilLive(pages[1], DELAY_MS);
    await until("each tracker has one, and counts both", () => servers.every((server) => counted(server) === "1 of 2"));
    for (const page of pages) await until("it is linked to the other", async () => (await statusOf(page)).neighbors === 2);

    await pages[0].evaluate(() => {
      window.states = new Set();
      window.peer.addEventListener("status", () => window.states.add(window.peer.status.state));
    });
    await trackers[0].stop("SIGKILL");
    pages.push(await open(await internet.home(), 0, 1));
    await untilLive(pages[2], DELAY_MS);
    await until("the other tracker has them all", () => counted(servers[1]) === "3 of 3");
    for (const page of pages) await until("it is linked to all others", async () => (await statusOf(page)).neighbors === 3);
    assert.deepEqual(await pages[0].evaluate(() => [...window.states]), ["live"]);
    await Promise.all(pages.map((page) => assertExact(show, page)));
  }));

test("without UDP the page goes through a relay, over HTTPS; a phone uploads nothing; a cut link says so", () =>
  Show.of(async (show) => {
    const { internet, broadcast } = await stage(show);
    const relay = await internet.home({ nat: "none" });
    const tls = await tlsFlags(show);
    await broadcast(...tls, "--fallback", `https://${relay.ip}:443`, "--relay", relay.ip);
    show.enter = relay.enter;
    show.mixcast("relay", show.page, "--listen", `${relay.ip}:7000`, "--upload-kbps", 50_000, "--web", `${relay.ip}:443`, ...tls);

    const office = await openPage(show, show.page, { home: await internet.home({ udp: false }) });
    const phone = await openPage(show, show.page, { home: await internet.home({ nat: "symmetric" }), userAgent: "iPhone" });
    await Promise.all([office, phone].map((page) => untilLive(page, DELAY_MS)));
    await untilHeard(office);
    await assertExact(show, office);
    await until("only the office is said to be served", async () => (await office.isVisible("#tunneled")) && (await statusOf(phone)).state === "live" && (await phone.isHidden("#tunneled")));

    await says(phone, "#upload", /Off/);
    await phone.getByRole("switch", { name: /Pass the video on/ }).press("Space");
    await says(phone, "#upload", /bit/);
    await untilLive(phone, DELAY_MS);

    await phone.goto(show.page.split("?")[0].slice(0, -1));
    await says(phone, "#headline", /names no event/);
  }));

test("a page that loses UDP in mid-event goes on through `broadcast`'s web server", () =>
  Show.of(async (show) => {
    const { internet } = await stage(show);
    // A third of the uplink is for its tunnel. Only by HTTPS does the page have WebCodecs.
    await show.broadcast("--input", "test", "--upload-kbps", 20_000, "--delay-ms", DELAY_MS, ...(await tlsFlags(show)));
    const home = await internet.home();
    const page = await openPage(show, show.page, { home });
    await until("it plays from the mesh", async () => (await page.textContent("#badge")) === "Live" && (await statusOf(page)).state === "live" && (await page.isHidden("#tunneled")));
    await page.route(/worker\.js|viewer\.wasm/, (request) => request.abort()); // The server that it came from may have died.
    home.blockUdp();
    await until("it has changed its way", () => page.isVisible("#tunneled"));
    await untilLive(page, DELAY_MS);
  }));

test("the folder for a web host is under 1.5 MB compressed, and under 1 MB with the viewer's code only whole or only in parts", () => {
  const paths = [FOLDER, join(FOLDER, "player")].flatMap((folder) => readdirSync(folder).filter((name) => name.includes(".")).map((name) => join(folder, name)));
  const sizeOf = (some) => some.reduce((sum, path) => sum + gzipSync(readFileSync(path)).length, 0);
  assert.ok(sizeOf(paths) < 1.5e6, `${sizeOf(paths)} bytes`);
  for (const otherForm of [/\/part-[^/]+$/, /\/(worker\.js|viewer\.wasm)$/]) assert.ok(sizeOf(paths.filter((path) => !otherForm.test(path))) < 1e6);
});
