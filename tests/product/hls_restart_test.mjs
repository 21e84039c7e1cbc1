// An HLS player that starts at any moment of a lone origin's restart waits, and is not refused.
import assert from "node:assert/strict";
import { test } from "node:test";

import { flowing, startEdge } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";

test("at a relay, at a sole edge, and at the origin once it has video again", () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    await show.makeClip("clip.ts", 60);
    const broadcast = () => show.broadcast("--no-port-mapping", "--input", "clip.ts");
    const origin = await broadcast();
    const relay = `${show.newHost()}:8080`;
    show.mixcast("relay", show.link, "--upload-kbps", 20000, "--listen", relay, "--web", relay);
    const edge = await startEdge(show, "edge");
    const playlist = `hls/${show.link.slice(-64)}/live.m3u8`;
    const sites = [`http://${relay}/`, edge.url];
    // Each comes from an address that has not played before.
    const ask = async (site) => {
      const curl = show.run("curl", ["-s", "--interface", show.newHost(), "-m", 40, "-w", " %{http_code}", site + playlist]);
      await curl.exited;
      return curl.out.endsWith(" 200") ? "plays" : `${site}: ${curl.out}`;
    };
    for (const site of sites) await until("it has a playlist", async () => (await fetch(site + playlist)).ok);

    await origin.stop("SIGKILL");
    const answers = [];
    const askEachSecond = async (seconds) => {
      for (; seconds > 0; --seconds, await sleep(1000)) answers.push(...sites.map(ask));
    };
    await askEachSecond(7);
    await broadcast();
    sites.push(`http://${show.origin}:7700/`);
    await flowing(show, sites.at(-1));
    await askEachSecond(8);
    assert.deepEqual([...new Set(await Promise.all(answers))], ["plays"]);
  }));
