// Takes MPEG-TS apart into H.264 pictures and AAC frames. It hands over a picture with its last byte, where
// the libraries wait for the next ones: that is 100 ms (journal/player.md).

import { join } from "./segments.js";

const PACKET_BYTES = 188;
const H264 = 0x1b;
const AAC = 0x0f;
const OPUS = "Opus"; // It has no type of its own, but a registration descriptor with this name.
// MPEG-1 and -2 video and sound, MPEG-4 video, AAC in LATM, HEVC, AC-3.
const OTHER_MEDIA = [OPUS, 0x01, 0x02, 0x03, 0x04, 0x10, 0x11, 0x24, 0x81, 0x87];
const AAC_RATES = [96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350];
const WRAP_MS = 2 ** 33 / 90;

export class UnsupportedStream extends Error {}

const u16 = (bytes, at) => (bytes[at] << 8) | bytes[at + 1];
const pidOf = (packet) => u16(packet, 1) & 0x1fff;
const pmtPidIn = (pat) => u16(pat, u16(pat, 8) === 0 ? 14 : 10) & 0x1fff; // Program 0 is the network's table.
function sectionOf(packet) {
  const payload = packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);
  return payload.subarray(1 + payload[0]);
}
const stampMs = (bytes, at) => (((bytes[at] >> 1) & 7) * 2 ** 30 + (u16(bytes, at + 1) >> 1) * 2 ** 15 + (u16(bytes, at + 3) >> 1)) / 90;

// A muxer pads only the last packet of a PES packet, though the standard does not say so.
function isPadded(packet) {
  if (!(packet[3] & 0x20)) return false;
  const [length, flags] = [packet[4], packet[5]];
  if (length === 0 || flags === 0) return true;
  return (flags & 0x0f) === 0 && length > (flags & 0x10 ? 7 : 1);
}

// The codec's name, from the sequence parameter set that precedes a keyframe's first slice.
function h264Codec(data) {
  for (let at = 0; at + 6 < data.length; ++at) {
    if (u16(data, at) !== 0 || data[at + 2] !== 1) continue;
    const type = data[at + 3] & 0x1f;
    if (type === 7) return `avc1.${[...data.subarray(at + 4, at + 7)].map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
    if (type === 1 || type === 5) return null;
  }
  return null;
}

function* aacFrames(data, pts) {
  for (let at = 0; at + 7 <= data.length && u16(data, at) >> 4 === 0xfff; ) {
    const length = ((data[at + 3] & 3) << 11) | (u16(data, at + 4) >> 5);
    const [profile, rate, channels] = [(data[at + 2] >> 6) + 1, (data[at + 2] >> 2) & 15, (u16(data, at + 2) >> 6) & 7];
    if (length < 7 || at + length > data.length || rate >= AAC_RATES.length) return;
    const config = {
      codec: `mp4a.40.${profile}`,
      sampleRate: AAC_RATES[rate],
      numberOfChannels: channels === 7 ? 8 : channels,
      description: Uint8Array.of((profile << 3) | (rate >> 1), (rate << 7) | (channels << 3)),
    };
    yield { kind: "sound", pts, config, data: data.subarray(at + (data[at + 1] & 1 ? 7 : 9), at + length) };
    pts += 1024_000 / config.sampleRate;
    at += length;
  }
}

// The { pts, dts } in ms of each picture and piece of sound that begins in `segment`, whatever the codecs.
export function* stampsIn(segment) {
  for (let at = 0; at + PACKET_BYTES <= segment.length; at += PACKET_BYTES) {
    const packet = segment.subarray(at, at + PACKET_BYTES);
    const pes = packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);
    if (!(packet[1] & 0x40) || pes.length < 19 || u16(pes, 0) !== 0 || pes[2] !== 1 || !(pes[7] & 0x80)) continue;
    if (pes[3] >= 0xc0 && pes[3] < 0xf0) yield { pts: stampMs(pes, 9), dts: stampMs(pes, pes[7] & 0x40 ? 14 : 9) };
  }
}

export const msBetween = (from, to) => to - from - WRAP_MS * Math.round((to - from) / WRAP_MS);

const MOST_EARLY = 8192; // Packets: half a second at 24 Mbit/s.

// For mpegts.js, which drops what comes before the first PMT. It is given whole packets, and returns what may be passed on.
export class TablesFirst {
  #held = []; // Null once the tables have come.

  push(chunk) {
    if (!this.#held) return chunk;
    for (let at = 0; at + PACKET_BYTES <= chunk.length; at += PACKET_BYTES) this.#held.push(chunk.slice(at, at + PACKET_BYTES));
    const pat = this.#held.find((packet) => pidOf(packet) === 0);
    const pmt = pat && this.#held.find((packet) => pidOf(packet) === pmtPidIn(sectionOf(pat)));
    if (!pmt && this.#held.length < MOST_EARLY) return chunk.subarray(0, 0);
    const packets = pmt ? [pat, pmt, ...this.#held.filter((packet) => packet !== pat && packet !== pmt)] : this.#held;
    this.#held = null;
    return join(packets);
  }
}

export class Demuxer {
  #rest = new Uint8Array(); // Less than a packet.
  #pmtPid = null;
  #tracks = new Map(); // By PID: { type, parts, size }.
  #early = []; // Packets that came before the first PMT, as when an encoder sends its tables on a timer.
  #lastMs = null;
  #paddingEnds = true;

  // Yields { kind: "picture", pts, dts, key, codec, data } and { kind: "sound", pts, config, data }, with times in ms.
  *push(chunk) {
    const bytes = this.#rest.length ? join([this.#rest, chunk]) : chunk;
    let at = 0;
    for (; at + PACKET_BYTES <= bytes.length; at += PACKET_BYTES) yield* this.#packet(bytes.subarray(at, at + PACKET_BYTES));
    this.#rest = bytes.slice(at);
  }

  *#packet(packet) {
    const [pid, starts] = [pidOf(packet), packet[1] & 0x40];
    const payload = packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);
    if (!(packet[3] & 0x10)) return;
    if (pid === 0 && starts) this.#pmtPid = pmtPidIn(sectionOf(packet));
    if (pid === this.#pmtPid && starts) this.#readPmt(sectionOf(packet));
    if (!this.#tracks.size) return void (pid !== 0 && pid !== this.#pmtPid && this.#early.length < MOST_EARLY && this.#early.push(packet.slice()));
    for (const early of this.#early.splice(0)) yield* this.#packet(early);
    const track = this.#tracks.get(pid);
    if (!track) return;

    if (starts) yield* this.#finish(track);
    if (!starts && !track.parts.length) {
      if (track.endedByPadding) this.#paddingEnds = false;
      return;
    }
    if (starts) track.key = Boolean(packet[3] & 0x20 && packet[4] > 0 && packet[5] & 0x40);
    track.parts.push(payload);
    track.size += payload.length;
    const stated = u16(track.parts[0], 4);
    track.endedByPadding = !stated && this.#paddingEnds && isPadded(packet);
    if (track.endedByPadding || (stated && track.size >= stated + 6)) yield* this.#finish(track);
  }

  // The first H.264 and the first AAC track are played.
  #readPmt(section) {
    const pids = new Map();
    const end = Math.min(section.length, (u16(section, 1) & 0xfff) - 1);
    for (let at = 12 + (u16(section, 10) & 0xfff); at + 5 <= end; at += 5 + (u16(section, at + 3) & 0xfff)) {
      const descriptors = String.fromCharCode(...section.subarray(at + 5, at + 5 + (u16(section, at + 3) & 0xfff)));
      const type = descriptors.includes(`\x05\x04${OPUS}`) ? OPUS : section[at];
      if (!pids.has(type)) pids.set(type, u16(section, at + 1) & 0x1fff);
    }
    if (!pids.has(H264) || (!pids.has(AAC) && OTHER_MEDIA.some((type) => pids.has(type)))) throw new UnsupportedStream();
    for (const type of [H264, AAC].filter((type) => pids.has(type))) {
      if (this.#tracks.get(pids.get(type))?.type !== type) this.#tracks.set(pids.get(type), { type, parts: [], size: 0 });
    }
  }

  *#finish(track) {
    const pes = join(track.parts.splice(0));
    track.size = 0;
    if (pes.length < 14 || !(pes[7] & 0x80)) return;
    const pts = this.#unwrap(stampMs(pes, 9));
    const data = pes.subarray(9 + pes[8]);
    if (track.type === AAC) return yield* aacFrames(data, pts);
    const dts = pes[7] & 0x40 ? this.#unwrap(stampMs(pes, 14)) : pts;
    yield { kind: "picture", pts, dts, key: track.key, codec: track.key ? h264Codec(data) : null, data };
  }

  #unwrap(ms) {
    return (this.#lastMs = ms + WRAP_MS * Math.round(((this.#lastMs ?? ms) - ms) / WRAP_MS));
  }
}
