// What the loader has seen of the fan's line: how quickly the CDN answers, and how steadily the mesh comes.

/** @typedef {{ms: number, bytes: number, isWhole: boolean, isAlone: boolean, meshBytes: number}} Fetch `meshBytes` came meanwhile. */

const SILENCE_MS = 1500;
const STEADY = { pictures: 15, ms: 1000 }; // Cargo comes 25 times a second.
const CDN_TIMES = 2; // A fetch may take so much longer than the slowest of late.
const FADING = 0.9; // Of that one's time, with each fetch.
const LEAST_MEASURED_BYTES = 50_000; // Of a range.
const STALE_MS = 20_000;
const MOST_SHARED = 2; // Beside the mesh, a fetch may take so much longer than it would alone.
const MESH_TIMES = 1.5; // The bitrate, with the mesh's packaging and coding.
const AMPLE = 3; // Times a quality's bitrate. No player keeps below that quality for its line's sake.

export class Line {
  /** @type {number[]} When the latest pictures came. */
  #pictures = [];
  #slowestMs = 0;
  #reading = { at: -Infinity, msPerByte: 0, load: 0 };
  #msPerByteAlone = Infinity;

  /** For which a whole segment's fetch must have room. */
  get fetchMs() {
    return CDN_TIMES * this.#slowestMs;
  }

  get fitsMesh() {
    return MESH_TIMES * this.#reading.load < 1;
  }

  /** For the CDN's stream and the mesh's at once. */
  get isRoomy() {
    return (1 + MESH_TIMES) * this.#reading.load < 1;
  }

  get pictureAt() {
    return this.#pictures.at(-1) ?? -Infinity;
  }

  /** It may have narrowed. */
  doubt() {
    this.#msPerByteAlone = Infinity;
  }

  /** @param {number} now */
  notePicture(now) {
    this.#pictures = [...this.#pictures, now].slice(-STEADY.pictures);
  }

  /** @param {number} now */
  hasMesh(now) {
    return now - this.pictureAt < SILENCE_MS;
  }

  /** @param {number} now */
  hasSteadyMesh(now) {
    return this.#pictures.length === STEADY.pictures && now - this.#pictures[0] < STEADY.ms;
  }

  /** @type {(now: number, request: import("./request.js").Request, fetch: Fetch) => void} */
  noteFetch(now, { type, seconds }, { ms, bytes, isWhole, isAlone, meshBytes }) {
    this.#slowestMs = Math.max(ms, FADING * this.#slowestMs);
    if (type !== "video" || bytes <= (isWhole ? 0 : LEAST_MEASURED_BYTES)) return;
    const seen = ms / (bytes + meshBytes);
    if (isAlone) this.#msPerByteAlone = seen;
    this.#reading = { at: now, msPerByte: Math.min(seen, Math.max(this.#msPerByteAlone, seen / MOST_SHARED)), load: ms / 1000 / seconds };
  }

  /** @param {number} bytes How long the CDN would take for them, by the last reading. */
  msFor(bytes) {
    return bytes * this.#reading.msPerByte;
  }

  /** @type {(now: number, bytes: number, seconds: number) => boolean} Whether an old reading may keep the player from such segments. */
  needsReading(now, bytes, seconds) {
    return now - this.#reading.at > STALE_MS && AMPLE * this.msFor(bytes) > 1000 * seconds;
  }
}
