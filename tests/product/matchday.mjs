// Runs the manual's script for one stage, and checks the day's recordings. MATCHES=5 makes it a whole day.
import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";

import { Receiver } from "./api.mjs";
import { until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const SCRIPT = fileURLToPath(new URL("../../docs/matchday.sh", import.meta.url));
export const MATCHES = Array.from({ length: Number(process.env.MATCHES ?? 2) }, (_, index) => index + 1);

// Each match has pictures of its own.
async function makeMatch(show, match, hue, seconds) {
  await show.makeClip(`${match}.flv`, seconds, 30, `-b:v 300k -vf hue=h=${hue + 30 * match}`);
  return show.decode(`${match}.flv`);
}

// `during` is called as each match goes on air. Each match is exported as soon as its End is confirmed.
export async function runDay(show, { apis, folders, hue, seconds, during }) {
  const sent = await Promise.all(MATCHES.map((match) => makeMatch(show, match, hue, seconds)));
  const receiver = await Receiver.start(show, apis[0]);
  const script = show.run(SCRIPT, apis.map(({ root }) => root), { env: { ...process.env, TOKEN: apis[0].token, no_proxy: "*" } });
  const titleOf = (match) => `Match ${match}: "A" & $B`;
  script.child.stdin.end(MATCHES.map((match) => `${match}.flv ${titleOf(match)}\n`).join(""));
  const expectExports = async (match) => {
    for (const data of folders) {
      const out = `${data}-${match}.mkv`;
      await succeeds(show.mixcast("archive", "export", "--data", data, "--event", match, "--out", out));
      assert.equal(sent[match - 1].video.length, 30 * seconds);
      assert.deepEqual(await show.decode(out), sent[match - 1], out);
    }
  };
  const exports = [];
  for (const match of MATCHES) {
    await receiver.hears(`${match} event.on_air`);
    for (const api of apis) if (match > 1) await api.ok("POST", `events/${match - 1}/end`);
    await during?.(match);
    await until(`match ${match} has ended`, () => script.out.includes(`${match} ${titleOf(match)}\n`));
    // The next match does not wait for these.
    exports.push(expectExports(match).catch((error) => error));
  }
  for (const failure of await Promise.all(exports)) assert.ifError(failure);
  await succeeds(script);
  await receiver.hears(`${MATCHES.length} event.ended`);
  const ends = receiver.messages().filter(({ type }) => type === "event.ended");
  assert.deepEqual(ends.map(({ data }) => data.recording), MATCHES);
}
