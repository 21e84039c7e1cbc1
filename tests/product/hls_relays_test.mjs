// Every relay lists a chunk under the same numbers, so that a player or a CDN can change between them.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Show, until } from "./harness.mjs";

// Returns a function that gives the chunks of its playlist: "NAME SEQUENCE DISCONTINUITIES".
function startRelay(show) {
  const site = `${show.newHost()}:8080`;
  show.mixcast("relay", show.link, "--upload-kbps", 20000, "--listen", site, "--web", site);
  return async () => {
    const text = await (await fetch(`http://${site}/live.m3u8`)).text();
    const [sequence, discontinuities] = [...text.matchAll(/SEQUENCE:(\d+)/g)].map((match) => Number(match[1]));
    return (text.match(/^[\w-]+\.ts$/gm) ?? []).map((name, at) => `${name} ${sequence + at} ${discontinuities}`);
  };
}

test("a relay that starts later numbers the chunks as the first does", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 60);
    await show.broadcast("--input", "clip.ts");
    const early = startRelay(show);
    await until("the first relay lists five chunks", async () => (await early()).length >= 5);
    const late = startRelay(show);
    const chunk = await until("the second relay lists a chunk", async () => (await late())[0]);
    const [name] = chunk.split(" ");
    assert.equal(await until("the first lists it too", async () => (await early()).find((each) => each.startsWith(name))), chunk);
  }));

test("a lone origin that is killed and restarts goes on with the next number", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 60);
    const origin = await show.broadcast("--input", "clip.ts");
    const relay = startRelay(show);
    const before = await until("the relay lists three chunks", async () => (await relay())[2]);
    await origin.stop("SIGKILL");
    await show.broadcast("--input", "clip.ts");
    const late = startRelay(show);
    const listed = await until("a new relay and the first list a chunk under one number", async () => {
      const [name, sequence] = (await late()).at(-1).split(" ");
      const chunks = await relay();
      return chunks.some((each) => each.startsWith(`${name} ${sequence} `)) && chunks;
    });
    assert.ok(listed.includes(before), "the playlist goes on, and is not replaced");
  }));
