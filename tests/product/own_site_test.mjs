// A publisher follows the guide to HTTPS, and shows a paid event on its own site, to an office that blocks UDP.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { hasWasm, launchChromium, pictureAge, says } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { Internet, isolate, skip } from "./internet.mjs";
import { installProbe } from "./probe.mjs";

if (!hasWasm) skip("the viewer for browsers is not built; `make` builds it");
isolate();

const ROOT = new URL("../../", import.meta.url).pathname;
const GUIDE = readFileSync(join(ROOT, "docs/organizers.md"), "utf8");

const SITE_SCRIPT = `
  import "mixcast-player";
  import type { PlayerState } from "mixcast-player";
  const player = document.querySelector("mixcast-player")!;
  const tell = (state: PlayerState) => (document.querySelector("output")!.textContent = player.eventTitle + ": " + state);
  for (const type of ["statechange", "infochange"] as const) player.addEventListener(type, () => tell(player.state));
  player.ticket = location.search.slice(1);
  // @ts-expect-error
  () => (player.state = "live");`;

// The package is packed, installed and compiled against, as its users would.
function buildSite(show, link) {
  const site = join(show.folder, "site");
  const run = (command, ...args) => execFileSync(command, args, { cwd: site, env: { ...process.env, HOME: show.folder } }).toString().trim();
  mkdirSync(site);
  writeFileSync(join(site, "package.json"), '{"type": "module"}');
  run("npm", "install", "--offline", "--no-audit", run("npm", "pack", "--silent", join(ROOT, "web/component")));
  writeFileSync(join(site, "main.ts"), SITE_SCRIPT);
  run(join(process.env.MIXCAST_BUILD, "product/node_modules/.bin/tsc"), "--strict", "--skipDefaultLibCheck", "--module", "nodenext", "main.ts");
  writeFileSync(
    join(site, "index.html"),
    `<script type="importmap">{"imports": {"mixcast-player": "./node_modules/mixcast-player/index.js"}}</script>
     <script type="module" src="main.js"></script>
     <mixcast-player src="${link}" muted style="width: 640px"></mixcast-player><output></output>`,
  );
}

// Returns the environment of a Chromium that trusts Caddy's own authority.
async function startCaddy(show) {
  const guide = GUIDE.match(/```caddyfile\n([^`]*)```/)[1];
  writeFileSync(join(show.folder, "Caddyfile"), `{\nlocal_certs\nskip_install_trust\n}\n${guide}\nwww.publisher.example {\nroot * site\nfile_server\n}\n`);
  const env = { ...process.env, HOME: show.folder, XDG_DATA_HOME: show.folder, XDG_CONFIG_HOME: show.folder };
  show.run("caddy", ["run"], { env });
  const certificate = (name) => existsSync(join(show.folder, `caddy/certificates/local/${name}/${name}.crt`));
  await until("Caddy has its certificates", () => ["live.example.org", "www.publisher.example"].every(certificate));
  const store = join(show.folder, ".pki/nssdb");
  mkdirSync(store, { recursive: true });
  execFileSync("certutil", ["-d", `sql:${store}`, "-A", "-t", "C,,", "-n", "caddy", "-i", join(show.folder, "caddy/pki/authorities/local/root.crt")]);
  return env;
}

test("the component plays in an HTTPS site without UDP, with a ticket, and only while the origin has room", () =>
  Show.of(async (show) => {
    const office = await new Internet(show, { roundTripMs: 40, loss: 0 }).home({ udp: false });
    show.origin = Internet.OWN_IP;
    await show.makeClip("clip.ts", 2);
    const webFlags = GUIDE.match(/^mixcast broadcast .* (--web .*)$/m)[1].split(" ");
    // A third of this uplink carries the clip once.
    const origin = await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--upload-kbps", 2900, "--tickets", "--title", "The Final", ...webFlags);
    show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy -f flv ${await origin.printed("OBS server")}/${await origin.printed("OBS stream key")}`);
    buildSite(show, show.page);
    const browser = await launchChromium(show, office, { args: [`--host-resolver-rules=MAP *.example* ${show.origin}`], env: await startCaddy(show) });
    const visit = async (ticket) => {
      const page = await browser.newPage();
      await installProbe(page);
      await page.goto(`https://www.publisher.example/?${ticket}`);
      return page;
    };

    // One without a ticket comes first, and does not take the place.
    await says(await visit(""), "output", /refused/);
    const first = await visit(await show.ticket());
    await says(first, "output", /^The Final: live$/);
    const frame = first.frames().at(-1);
    await until("the picture moves", async () => (await pictureAge(frame)) !== null);
    assert.deepEqual(await frame.locator("#screen").boundingBox(), await first.locator("mixcast-player").boundingBox());
    assert.ok(await first.$eval("mixcast-player", (player) => player.muted));

    // In a frame as narrow as a phone, no words cover others.
    const waiting = await visit(await show.ticket());
    await waiting.$eval("mixcast-player", (player) => (player.style.width = "320px"));
    await says(waiting, "output", /blocked/);
    const boxes = await waiting.frames().at(-1).$$eval("#title, #badge, #way label, #way small, #headline, #detail", (all) =>
      all.filter((each) => each.checkVisibility()).map((each) => ({ ...each.getBoundingClientRect().toJSON(), text: each.textContent })),
    );
    for (const [index, a] of boxes.entries()) {
      assert.ok(a.top >= 0 && a.bottom <= 180, `"${a.text}" is cut off`);
      for (const b of boxes.slice(0, index)) assert.ok(a.left >= b.right || b.left >= a.right || a.top >= b.bottom || b.top >= a.bottom, `"${a.text}" meets "${b.text}"`);
    }
    await waiting.close();

    const second = await visit(await show.ticket());
    await first.$eval("mixcast-player", (player) => player.pause());
    await says(first, "output", /paused/);
    await first.$eval("mixcast-player", (player) => player.play());
    await says(second, "output", /blocked/);
    await says(first, "output", /live/);
    await first.$eval("mixcast-player", (player) => player.remove());
    await says(second, "output", /live/);

    await second.$eval("mixcast-player", (player) => document.body.append(player));
    await until("it plays in its new place", async () => (await pictureAge(second.frames().at(-1))) !== null);
    assert.ok(await second.$eval("mixcast-player", (player) => player.muted));
  }));
