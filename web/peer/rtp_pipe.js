// Datagrams as the payloads of an audio track (../rtp_track.js). The viewer decides when to use it: see FastPath in
// src/protocol/transport.

// The standard lets each of the encoder's frames be written once, so silence is encoded ahead of need.
const STOCK = { idle: 8, most: 128 };
const FRAMES_AT_ONCE = 8;
const FRAME = { us: 20_000, samples: 160 };
const ENCODING_MS = 100; // An encoder that is not yet running drops what it is given.
const silence = new Float32Array(FRAME.samples * FRAMES_AT_ONCE);

/**
 * Chromium never ends the stream of a connection that has closed, and keeps it for as long as a read waits.
 * @param {ReadableStream<RTCEncodedAudioFrame>} readable
 * @param {(frame: RTCEncodedAudioFrame) => void} take
 * @returns {() => void} Stops the reading.
 */
export function eachFrame(readable, take) {
  const reader = readable.getReader();
  (async () => {
    for (let frame; (frame = (await reader.read().catch(() => null))?.value); ) take(frame);
  })();
  return () => void reader.cancel().catch(() => {});
}

export class RtpSender {
  /** @type {RTCEncodedAudioFrame[]} */
  #stock = [];
  #wanted = STOCK.idle;
  #owed = 0;
  #askedAt = 0;
  #time = 0;
  #blanks;
  #outgoing;
  #stopReading;

  /**
   * @param {WritableStream<AudioData>} blanks
   * @param {ReadableWritablePair<RTCEncodedAudioFrame, RTCEncodedAudioFrame>} transformer
   */
  constructor(blanks, { readable, writable }) {
    this.#blanks = blanks.getWriter();
    this.#outgoing = writable.getWriter();
    this.#stopReading = eachFrame(readable, (frame) => {
      this.#owed = Math.max(this.#owed - 1, 0);
      if (this.#stock.length < 2 * STOCK.most) this.#stock.push(frame);
    });
  }

  /** @type {(bytes: Uint8Array) => boolean} False if there is no frame to put them in. */
  send(bytes) {
    const frame = this.#stock.shift();
    if (bytes.length > 1) this.#wanted = STOCK.most; // More than a knock.
    this.#restock();
    if (!frame) return false;
    frame.data = bytes.slice().buffer;
    this.#outgoing.write(frame).catch(() => {});
    return true;
  }

  close() {
    this.#blanks.close().catch(() => {});
    this.#stopReading();
    this.#stock = [];
  }

  #restock() {
    if (this.#stock.length === 0 && performance.now() - this.#askedAt > ENCODING_MS) this.#owed = 0;
    for (; this.#stock.length + this.#owed < this.#wanted; this.#owed += FRAMES_AT_ONCE) {
      const timestamp = (this.#time += FRAME.us * FRAMES_AT_ONCE);
      this.#blanks.write(new AudioData({ format: "f32-planar", sampleRate: 8000, numberOfChannels: 1, numberOfFrames: silence.length, timestamp, data: silence })).catch(() => {});
      this.#askedAt = performance.now();
    }
  }
}
