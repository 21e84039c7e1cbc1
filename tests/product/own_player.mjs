// A site with its own player, built from the guide's examples and the packed mixcast-loader.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { until } from "./harness.mjs";
import { sha256 } from "./packager.mjs";
import { serve } from "./sites.mjs";

const ROOT = new URL("../../", import.meta.url).pathname;
const MODULES = join(process.env.MIXCAST_BUILD, "product/node_modules");
const [WITH_HLS_JS, WITH_SHAKA] = [...readFileSync(join(ROOT, "docs/own-site.md"), "utf8").matchAll(/```js\n(.*?)```/gs)].map(([, code]) => code);

// Each notes what its player is handed, and lets a test choose the quality.
const SCRIPTS = {
  hlsJs: (delayS) => `${WITH_HLS_JS}
    Object.assign(hls.config, { liveSyncDuration: ${delayS} });
    hls.userConfig.liveSyncDuration = ${delayS};
    hls.config.fLoader = class extends hls.config.fLoader {
      load(context, config, callbacks) {
        const onSuccess = (...all) => (note(context.url, context.rangeEnd && [context.rangeStart, context.rangeEnd], all[0].data), callbacks.onSuccess(...all));
        super.load(context, config, { ...callbacks, onSuccess });
      }
    };
    hls.on(Hls.Events.ERROR, (_, { fatal, details }) => fatal && seen.errors.push(details));
    window.choose = (height) => (hls.loadLevel = hls.levels.findIndex((level) => level.height === height));`,
  shaka: (delayS) =>
    WITH_SHAKA.replace("await player.attach", `
      player.configure({ manifest: { defaultPresentationDelay: ${delayS} }, streaming: { bufferingGoal: 30 } });
      player.addEventListener("error", ({ detail }) => seen.errors.push(detail.code));
      player.getNetworkingEngine().registerResponseFilter((type, { uri, data, originalRequest }) => {
        const range = originalRequest.headers.Range?.match(/\\d+/g).map((end, i) => Number(end) + i);
        if (type === shaka.net.NetworkingEngine.RequestType.SEGMENT) note(uri, range, data);
      });
      window.choose = (height) => (player.configure("abr.enabled", false), player.selectVariantTrack(player.getVariantTracks().find((track) => track.height === height)));
      $&`),
};

export const PLAYERS = {
  "hls.js": { script: SCRIPTS.hlsJs, libraries: [join(MODULES, "hls.js/dist/hls.min.js")] },
  shaka: { script: SCRIPTS.shaka, libraries: [join(MODULES, "shaka-player/dist/shaka-player.compiled.js")] },
};

const PROLOGUE = `
  const video = document.querySelector("video");
  const ticket = location.hash.slice(1) || undefined;
  const seen = (window.seen = { segments: [], errors: [], stalls: 0, leastAheadS: Infinity });
  const note = (url, range, data) => crypto.subtle.digest("SHA-256", data).then((hash) => seen.segments.push({ url, range, hash: new Uint8Array(hash).toHex() }));
  // Players step over a gap of 0.2 s, as at the ends of an ad.
  const aheadS = ({ buffered, currentTime }) => Array.from({ length: buffered.length }).reduce((end, _, i) => (buffered.start(i) <= end + 0.2 ? Math.max(end, buffered.end(i)) : end), currentTime) - currentTime;
  let last = { time: 0, at: Infinity };
  // The picture stands for half a second.
  setInterval(() => {
    const now = performance.now();
    if (video.currentTime !== last.time && video.readyState > 2) last = { time: video.currentTime, at: now };
    else if (now - last.at > 500) [last.at, seen.stalls] = [Infinity, seen.stalls + 1];
    if (aheadS(video) > 4 || seen.leastAheadS < Infinity) seen.leastAheadS = Math.min(seen.leastAheadS, aheadS(video));
  }, 50);`;

// Resolves to its URL. The page of each player is there under that player's name.
// The reserve is large by default, so that a busy machine causes no stall.
export async function buildSite(show, masterUrl, { delayS = 12, reserve = 4 } = {}) {
  const folder = join(show.folder, "site");
  const run = (command, ...args) => execFileSync(command, args, { cwd: folder, env: { ...process.env, HOME: show.folder } }).toString().trim();
  mkdirSync(folder);
  writeFileSync(join(folder, "package.json"), '{"type": "module"}');
  run("npm", "install", "--offline", "--no-audit", run("npm", "pack", "--silent", join(ROOT, "web/loader")));
  return serve(show, ({ url }, answer) => {
    const [, name, library] = url.split("/");
    if (name === "node_modules" || library) return answer.writeHead(200, { "Content-Type": "text/javascript" }).end((PLAYERS[name]?.libraries ?? [join(folder, url)]).map((path) => readFileSync(path)).join(";\n"));
    const script = PLAYERS[name]?.script(delayS).replace('"LINK"', `"${show.page}", reserve: ${reserve ?? undefined}`).replace(/https:[^"]*m3u8/, masterUrl).replace("const mixcast =", "$& window.mixcast =");
    answer.writeHead(script ? 200 : 404, { "Content-Type": "text/html" }).end(`<meta charset="utf-8"><video autoplay muted></video><script src="/${name}/library"></script>
      <script type="importmap">{"imports": {"mixcast-loader": "/node_modules/mixcast-loader/index.js"}}</script>
      <script type="module">${PROLOGUE}${script}</script>`);
  });
}

export class Fan {
  static async at(browser, site, player, ticket = "") {
    const fan = Object.assign(new Fan(), { name: player, page: await browser.newPage(), troubles: [] });
    fan.page.on("pageerror", (error) => fan.troubles.push(error.stack));
    await fan.page.goto(`${site}${player}#${ticket}`);
    await until(`${player} plays`, () => fan.page.evaluate(() => window.seen.segments.length > 0 && document.querySelector("video").readyState > 2));
    return fan;
  }

  look() {
    const height = "document.querySelector('video').videoHeight";
    return this.page.evaluate(`({ ...seen, ...mixcast.stats, state: mixcast.state, height: ${height} })`);
  }

  // The status of its viewer, if it has one.
  viewer() {
    return this.page.frames()[1].evaluate(() => window.peer?.status);
  }

  // Until its player has had `count` more segments while the CDN sent it nothing.
  async takesFromMesh(count = 3) {
    let before = await this.look();
    await until(`${this.name} takes ${count} segments from the mesh alone`, async () => {
      const now = await this.look();
      if (now.cdnBytes > before.cdnBytes) before = now;
      if (now.segments.length < before.segments.length + count + 1) throw new Error(JSON.stringify({ ...now, segments: now.segments.length }));
      return true;
    }, 120);
  }

  async takesFromCdn(count = 3) {
    const before = await this.look();
    await until(`${this.name} takes ${count} more segments`, async () => (await this.look()).segments.length >= before.segments.length + count, 60);
    assert.ok((await this.look()).cdnBytes > before.cdnBytes);
  }

  // With the tests' reserve of 4 s, it has not even come near a stall.
  async assertSmooth() {
    const { stalls, leastAheadS } = await this.look();
    assert.ok(stalls === 0 && leastAheadS > 1 && leastAheadS < Infinity, `${this.name} has stalled ${stalls} times, and its buffer was down to ${leastAheadS} s`);
  }

  // Every segment that its player got is the file that the CDN has at that address. Returns their paths.
  async assertExact(show) {
    const { segments, errors } = await this.look();
    assert.deepEqual([errors, this.troubles], [[], []]);
    return segments.map(({ url, range, hash }) => {
      const path = new URL(url).pathname;
      assert.equal(hash, sha256(readFileSync(join(show.folder, "hls", path)).subarray(...(range || []))), `${this.name} got other bytes for ${url}`);
      return path;
    });
  }
}
