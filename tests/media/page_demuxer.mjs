// node page_demuxer.mjs FILE...: writes what the page's demuxer finds in each file beside it, for page_demuxer_test.cpp.
import { readFileSync, writeFileSync } from "node:fs";

import { Demuxer } from "../../web/player/demuxer.js";

const ticks = (ms) => (Math.round(ms * 90) + 2 ** 33) % 2 ** 33;

for (const path of process.argv.slice(2)) {
  const demuxer = new Demuxer();
  const frames = [...demuxer.push(readFileSync(path)), ...demuxer.flush()];
  const [pictures, sounds] = ["picture", "sound"].map((kind) => frames.filter((frame) => frame.kind === kind));
  writeFileSync(`${path}.pictures`, pictures.map(({ pts, dts, key, data }) => `${ticks(pts)} ${ticks(dts)} ${key} ${data.length}\n`).join(""));
  writeFileSync(`${path}.video`, Buffer.concat(pictures.map(({ data }) => data)));
  writeFileSync(`${path}.audio`, Buffer.concat(sounds.map(({ framed }) => framed)));
}
