// Takes MPEG-TS apart into whole pictures and frames of audio, however they are packed. Both players read through it.
// It holds one picture back, where the libraries hold three (journal/page-demuxer.md).

import { AdtsFramer, PesFramer } from "./audio_frames.js";
import { join, u16 } from "./bytes.js";
import { carriesCues, CueReader } from "./cue_reader.js";
import { ElementaryStream } from "./elementary.js";
import { isVideo, Tables } from "./tables.js";
import { VideoFramer } from "./video_frames.js";

/**
 * @typedef {import("./video_frames.js").Picture | import("./audio_frames.js").Sound} Frame Its times are in ms.
 * @typedef {import("./elementary.js").Label} Label
 * @typedef {import("./tables.js").Track} Track
 * @typedef {ReturnType<typeof parsePacket>} Packet
 * @typedef {{track: Track, stream: ElementaryStream, framer: VideoFramer | AdtsFramer | PesFramer, last?: Packet, unheard: Frame[]}} Reader
 */

export const PACKET_BYTES = 188;
const WRAP_MS = 2 ** 33 / 90;
const MOST_EARLY = 8192; // Packets: half a second at 24 Mbit/s.
const LONGEST_OVERLAP_MS = 10_000; // Of two languages. More is a jump in the timestamps.
const MOST_UNHEARD = 64; // Frames of a language that is not played. A muxer may send one over a second before another.

/** @param {Uint8Array} packet */
export function parsePacket(packet) {
  const fieldBytes = packet[3] & 0x20 ? 1 + packet[4] : 0;
  const flags = fieldBytes > 1 ? packet[5] : 0;
  return {
    pid: u16(packet, 1) & 0x1fff,
    starts: Boolean(packet[1] & 0x40),
    counter: packet[3] & 15,
    randomAccess: Boolean(flags & 0x40),
    padded: fieldBytes > 0 && (flags === 0 || ((flags & 0x0f) === 0 && fieldBytes > (flags & 0x10 ? 8 : 2))),
    payload: packet.subarray(packet[3] & 0x10 ? 4 + fieldBytes : PACKET_BYTES),
  };
}

/** @type {(packet: Packet, last?: Packet) => boolean} A muxer may send a packet twice in a row. */
const isDuplicate = ({ counter, payload }, last) => counter === last?.counter && payload.every((byte, at) => byte === last.payload[at]);

export class Demuxer {
  /** The one of the program's `languages` that is wanted. */
  language = "";
  /** @type {((cue: import("./cue_reader.js").Cue) => void) | undefined} */
  onCue;
  /** @type {Map<number, CueReader>} By PID. */
  #cueReaders = new Map();
  #lastSound = { pid: NaN, pts: NaN };
  #canPlay;
  #rest = new Uint8Array(); // Less than a packet.
  #tables = new Tables();
  /** @type {Reader[]} */
  #readers = [];
  /** @type {[Packet, Label][]} What came before the first PMT, as when an encoder sends its tables on a timer. */
  #early = [];
  /** @type {number | undefined} */
  #lastMs;

  /** @param {(format: string) => boolean} canPlay Audio in other formats is left out. */
  constructor(canPlay = () => true) {
    this.#canPlay = canPlay;
  }

  /** The tracks that it plays: the first of video, and the wanted language, or else the first of AAC or of other audio. Null before the tables. */
  get program() {
    const { tracks } = this.#tables;
    if (!tracks) return null;
    const sounds = tracks.filter((track) => track.format && !isVideo(track));
    const playable = sounds.filter(({ format }) => this.#canPlay(format));
    // A second track in one language is "eng-2".
    const languages = playable.map(({ language }, i) => `${language}-${playable.slice(0, i + 1).filter((other) => other.language === language).length}`.replace(/-1$/, ""));
    const audio = playable[languages.indexOf(this.language)] ?? playable.find(({ format }) => format === "aac") ?? playable.at(0);
    return { video: tracks.find(isVideo), audio, playable, languages, language: languages[playable.indexOf(audio)], lacksAudioCodec: sounds.length > 0 && !audio };
  }

  /** @type {(chunk: Uint8Array, label?: Label) => Generator<Frame>} A frame has the label of the chunk with its timestamp. */
  *push(chunk, label = {}) {
    const bytes = this.#rest.length ? join([this.#rest, chunk]) : chunk;
    const end = bytes.length - (bytes.length % PACKET_BYTES);
    this.#rest = bytes.slice(end);
    for (let at = 0; at < end; at += PACKET_BYTES) yield* this.#read(parsePacket(bytes.subarray(at, at + PACKET_BYTES)), label);
  }

  /** @returns {Generator<Frame>} The last picture, for when no other follows it. */
  *flush() {
    for (const reader of this.#readers) yield* this.#played(reader, reader.framer.flush());
  }

  /** @type {(packet: Packet, label: Label) => Generator<Frame>} */
  *#read(packet, label) {
    if (packet.payload.length === 0) return;
    if (this.#tables.carriedBy(packet.pid)) {
      this.#tables.push(packet.pid, packet.starts, packet.payload);
      yield* this.#followTables();
      for (const early of this.#early.splice(0)) yield* this.#read(...early);
      return;
    }
    if (!this.#tables.tracks && this.#early.length < MOST_EARLY) this.#early.push([packet, label]);
    const reader = this.#readers.find(({ track }) => track.pid === packet.pid);
    if (!reader) return this.#readCues(packet);
    if (isDuplicate(packet, reader.last)) return;
    reader.last = packet;
    reader.stream.push(packet, label);
    yield* this.#played(reader, reader.framer.read());
  }

  /** @param {Packet} packet */
  #readCues(packet) {
    const track = this.#tables.tracks?.find(({ pid }) => pid === packet.pid);
    if (!track || !carriesCues(track)) return;
    const reader = this.#cueReaders.get(track.pid) ?? new CueReader();
    this.#cueReaders.set(track.pid, reader);
    for (const cue of reader.push(track, packet)) this.onCue?.(cue);
  }

  /** @type {(reader: Reader, frames: Iterable<Frame>) => Generator<Frame>} A new language goes on where the last has stopped. */
  *#played(reader, frames) {
    const { pid } = reader.track;
    if (isVideo(reader.track)) return yield* frames;
    for (const frame of frames) reader.unheard = [...reader.unheard.slice(pid === this.program?.audio?.pid ? 0 : -MOST_UNHEARD), frame];
    if (reader.unheard.length === 0 || pid !== this.program?.audio?.pid) return;
    for (const frame of reader.unheard.splice(0)) {
      const aheadMs = frame.pts - this.#lastSound.pts;
      if (pid !== this.#lastSound.pid && aheadMs < 1 && aheadMs > -LONGEST_OVERLAP_MS) continue;
      this.#lastSound = { pid, pts: frame.pts };
      yield frame;
    }
  }

  *#followTables() {
    const [before, { video, playable } = {}] = [this.#readers, this.program ?? undefined];
    this.#readers = [video ?? [], playable ?? []].flat().map((next) => before.find(({ track }) => track.pid === next.pid && track.format === next.format) ?? this.#open(next));
    for (const reader of before) if (!this.#readers.includes(reader)) yield* this.#played(reader, reader.framer.flush());
  }

  /** @type {(track: Track) => Reader} */
  #open(track) {
    const stream = new ElementaryStream((ms) => (this.#lastMs = ms + WRAP_MS * Math.round(((this.#lastMs ?? ms) - ms) / WRAP_MS)));
    const framer = isVideo(track) ? new VideoFramer(stream, track.format) : track.format === "aac" ? new AdtsFramer(stream) : new PesFramer(stream);
    return { track, stream, framer, unheard: [] };
  }
}
