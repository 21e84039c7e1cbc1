// Cuts an audio track into what a decoder takes.

import { u16 } from "./bytes.js";

/**
 * @typedef {object} SoundFields
 * @property {"sound"} kind
 * @property {number} pts
 * @property {Uint8Array} framed As it was in the stream.
 * @property {Uint8Array} [data] For WebCodecs: AAC without its ADTS header.
 * @property {AudioDecoderConfig} [config] Only for AAC.
 * @typedef {SoundFields & import("./elementary.js").Label} Sound
 */

const AAC_RATES = [96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350];
const ADTS_BYTES = 7;

/** @type {(bytes: Uint8Array, at: number) => number} The length of the ADTS frame there, or 0 if there is none. */
function adtsLength(bytes, at) {
  const length = ((bytes[at + 3] & 3) << 11) | (u16(bytes, at + 4) >> 5);
  return (u16(bytes, at) & 0xfff6) === 0xfff0 && ((bytes[at + 2] >> 2) & 15) < AAC_RATES.length && length > ADTS_BYTES ? length : 0;
}

/** @param {Uint8Array} frame */
function configOf(frame) {
  const [profile, rate, channels] = [(frame[2] >> 6) + 1, (frame[2] >> 2) & 15, (u16(frame, 2) >> 6) & 7];
  return {
    codec: `mp4a.40.${profile}`,
    sampleRate: AAC_RATES[rate],
    numberOfChannels: channels === 7 ? 8 : channels,
    description: Uint8Array.of((profile << 3) | (rate >> 1), (rate << 7) | (channels << 3)),
  };
}

// Yields each frame of AAC with its last byte, wherever the PES packets end.
export class AdtsFramer {
  #stream;
  #inSync = true;
  #pts = NaN; // Of the next frame.
  /** @type {import("./elementary.js").Label} */
  #label = {};

  /** @param {import("./elementary.js").ElementaryStream} stream */
  constructor(stream) {
    this.#stream = stream;
  }

  /** @returns {Generator<Sound>} */
  *read() {
    for (let length; (length = this.#seekFrame()); ) {
      const stamp = this.#stream.takeStamp(0);
      if (stamp) [this.#pts, this.#label] = [stamp.pts, stamp.label];
      const framed = this.#stream.bytes.slice(0, length);
      const [pts, config] = [this.#pts, configOf(framed)];
      this.#stream.drop(length);
      this.#pts += 1024_000 / config.sampleRate;
      if (!Number.isNaN(pts)) yield { ...this.#label, kind: "sound", pts, config, framed, data: framed.subarray(framed[1] & 1 ? ADTS_BYTES : ADTS_BYTES + 2) };
    }
  }

  flush() {
    return this.read();
  }

  // Drops what precedes the next frame, and returns its length once it is whole. A joiner begins in mid-frame, where any
  // bytes may look like a header. So after a search, a header counts only if another follows its frame.
  #seekFrame() {
    const { bytes } = this.#stream;
    let [at, found] = [0, 0];
    for (; at + ADTS_BYTES <= bytes.length; ++at, this.#inSync = false) {
      const length = adtsLength(bytes, at);
      if (length === 0) continue;
      if (at + length + (this.#inSync ? 0 : ADTS_BYTES) > bytes.length) break;
      if (!this.#inSync && !adtsLength(bytes, at + length)) continue;
      [found, this.#inSync] = [length, true];
      break;
    }
    this.#stream.drop(at);
    return found;
  }
}

// Other codecs are left to mpegts.js, a PES packet at a time.
export class PesFramer {
  #stream;
  /** @type {import("./elementary.js").Stamp | undefined} A packet may have none, or that of the one before. */
  #stamp;

  /** @param {import("./elementary.js").ElementaryStream} stream */
  constructor(stream) {
    this.#stream = stream;
  }

  /** @returns {Generator<Sound>} */
  *read() {
    if (!this.#stream.atPacketEnd) return;
    const framed = this.#stream.bytes.slice();
    const stamp = (this.#stamp = this.#stream.takeStamp(0) ?? this.#stamp);
    this.#stream.drop(framed.length);
    if (stamp && framed.length > 0) yield { ...stamp.label, kind: "sound", pts: stamp.pts, framed };
  }

  flush() {
    return this.read();
  }
}
