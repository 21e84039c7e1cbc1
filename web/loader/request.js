// A player's request for a segment, with its address in the form that the origin's notices have.

/**
 * @typedef {{start: number, end: number}} Range Without its end.
 * @typedef {{type: string, track: unknown, url: string, range?: Range, seconds: number}} Ask Its `type` is "video" or "audio", and `track` the player's id of its playlist.
 * @typedef {object} Address
 * @property {string} name Its last step, and any byte range.
 * @property {string} folder All before that, and the playlist.
 * @property {Map<string, string>} prefixes Each way to cut the folder in two: the first part, by the digest of the second.
 * @property {string[]} pairs Of its query, each "name=value".
 * @typedef {Ask & Address} Request
 */

const DIGEST_DIGITS = 16;

/** @param {BufferSource} bytes */
export const hashOf = async (bytes) => [...new Uint8Array(await crypto.subtle.digest("SHA-256", bytes))].map((byte) => byte.toString(16).padStart(2, "0")).join("");

/** @param {string} path Players differ in what they escape. */
const bytesOf = (path) => Uint8Array.from(path.split(/(%[\da-f]{2})/i).flatMap((part, i) => (i % 2 ? [parseInt(part.slice(1), 16)] : [...new TextEncoder().encode(part)])));

/** @type {(ask: Ask) => Promise<Request>} */
export async function requestFor(ask) {
  const [path, ...query] = ask.url.split("#")[0].split("?");
  const pairs = query.join("?").split("&").filter(Boolean);
  const folder = path.slice(0, path.lastIndexOf("/") + 1);
  const cuts = [...folder.matchAll(/\//g)].map(({ index }) => index + 1);
  const digests = await Promise.all(cuts.map((cut) => hashOf(bytesOf(folder.slice(cut)))));
  const prefixes = new Map(cuts.map((cut, i) => [digests[i].slice(0, DIGEST_DIGITS), folder.slice(0, cut)]));
  return { ...ask, name: path.slice(folder.length) + (ask.range ? `?${ask.range.start}-${ask.range.end}` : ""), folder: `${ask.type} ${ask.track} ${folder}`, prefixes, pairs };
}
