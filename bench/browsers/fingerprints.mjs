// Which bytes a page was handed, and which the origin published.
import { execFileSync } from "node:child_process";

import { MIXCAST } from "../../tests/product/harness.mjs";

// FNV-1a, with the length. A page on plain HTTP has no crypto.subtle.
function fingerprint(bytes) {
  let hash = 0x811c9dc5;
  for (let i = 0; i < bytes.length; ++i) hash = Math.imul(hash ^ bytes[i], 0x01000193);
  return `${bytes.length}:${hash}`;
}

// `window.handed` gets a fingerprint of each segment that goes to the watch page's player or, on any other page, into a
// stream of Peer.openVideo(). Those of a Peer have a BigInt for a number.
export function tapVideo(page) {
  return page.addInitScript(`{
    window.handed = [];
    const { enqueue } = ReadableStreamDefaultController.prototype;
    ReadableStreamDefaultController.prototype.enqueue = function (chunk) {
      if (typeof chunk.id === (document.querySelector("#screen") ? "number" : "bigint")) window.handed.push((${fingerprint})(chunk));
      enqueue.call(this, chunk);
    };
  }`);
}

// The size and fingerprint of each segment in an archive, by number.
export function published(data) {
  const archive = (verb) => execFileSync(MIXCAST, ["archive", verb, "--data", data], { maxBuffer: Infinity });
  const stream = archive("export");
  let end = 0;
  const rows = archive("list").toString().trim().split("\n").map(JSON.parse);
  return new Map(rows.map(({ segment, bytes }) => [segment, { bytes, fingerprint: fingerprint(stream.subarray(end, (end += bytes))) }]));
}
