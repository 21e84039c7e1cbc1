// Packs frames as MPEG-TS in random legal ways.
import { crc32 } from "../../web/player/tables.js";

const [PMT_PID, VIDEO_PID, AUDIO_PID] = [0x1000, 0x100, 0x101];
const be16 = (value) => [(value >> 8) & 255, value & 255];

export function randomFrom(seed) {
  let state = (seed * 2654435761) % 0x7ffffffe || 1;
  const below = (limit) => Math.floor(((state = (state * 48271) % 0x7fffffff) / 0x7fffffff) * limit);
  return { below, oneOf: (...choices) => choices[below(choices.length)] };
}

function timestamp(prefix, ticks) {
  const wrapped = ticks % 2 ** 33;
  return [(prefix << 4) | (Math.floor(wrapped / 2 ** 30) << 1) | 1, ...be16((Math.floor(wrapped / 2 ** 15) << 1) | 1), ...be16((wrapped << 1) | 1)];
}

function section(table, body) {
  const bytes = [table, ...be16(0xb000 | (body.length + 9)), 0, 1, 0xc1, 0, 0, ...body];
  return [...bytes, ...be16(crc32(bytes) >> 16), ...be16(crc32(bytes))];
}

// The PMT may span packets, follow another section, and come after a damaged copy of itself.
function tables({ below, oneOf }) {
  const others = Array.from({ length: oneOf(0, 40) }, (_, i) => [0x86, 0xe2, i, 0xf0, 6, 5, 4, ...Buffer.from("CUEI")]).flat();
  const pmt = section(2, [0xe1, 0, 0xf0, 0, ...others, 0x1b, 0xe1, 0, 0xf0, 0, 0x0f, 0xe1, 1, 0xf0, 0]);
  const damaged = pmt.map((byte, at) => (at === pmt.length - 12 ? 7 : byte));
  const before = oneOf([], section(0xc0, Array(below(300)).fill(1)), damaged);
  return [
    { pid: 0, unit: Buffer.from([0, ...section(0, [...oneOf([], [0, 0, 0xe0, 0x10]), 0, 1, 0xf0, 0])]), isTable: true },
    { pid: PMT_PID, unit: Buffer.from([0, ...before, ...pmt, ...oneOf([], damaged)]), isTable: true },
  ];
}

// Cuts a track at `cuts` and at random. A PES packet has the timestamp of the first frame that begins in it.
function pesPackets(frames, pid, cuts, { below, oneOf }) {
  const whole = Buffer.concat(frames.map(({ bytes }) => bytes));
  const [longest, statesLength] = [oneOf(60_000, 2000, 150), pid === AUDIO_PID || below(2)];
  const packets = [];
  for (let at = 0, end; at < whole.length; at = end) {
    end = Math.min(cuts.find((cut) => cut > at) ?? whole.length, at + 1 + below(longest));
    const first = frames.find((frame) => frame.at >= at && frame.at < end);
    const header = first ? [0x80, 0xc0, 10, ...timestamp(3, first.pts), ...timestamp(1, first.dts)] : [0x80, 0, 0];
    const start = [0, 0, 1, pid === VIDEO_PID ? 0xe0 : 0xc0, ...be16(statesLength ? header.length + end - at : 0), ...header];
    packets.push({ pid, unit: Buffer.concat([Buffer.from(start), whole.subarray(at, end)]), key: first?.key, time: frames.findLast((frame) => frame.at <= at).dts });
  }
  return packets;
}

function transportPackets(units, { below, oneOf }) {
  const [counters, packets, flagsKeys, oddOneIn] = [{}, [], below(2), oneOf(1e9, 10)];
  for (const { pid, unit, key, isTable } of units) {
    for (let at = 0, size; at < unit.length; at += size) {
      const flags = key && flagsKeys && at === 0 ? 0x40 : 0;
      size = Math.min(unit.length - at, flags ? 182 : 184, below(oddOneIn) ? 184 : 2 + below(30));
      const packet = Buffer.alloc(188, 0xff);
      const field = isTable && at + size === unit.length ? 0 : 184 - size;
      counters[pid] = ((counters[pid] ?? 0) + 1) & 15;
      packet.set([0x47, ...be16((at === 0 ? 0x4000 : 0) | pid), (field ? 0x30 : 0x10) | counters[pid], ...(field ? [field - 1, flags] : [])]);
      packet.set(unit.subarray(at, at + size), 4 + field);
      packets.push(packet, ...(isTable || below(oddOneIn) ? [] : [packet]));
    }
  }
  return Buffer.concat(packets);
}

// `pictures` and `sounds` have { bytes, pts, dts, key }, with times in ticks.
export function pack(pictures, sounds, random) {
  const placed = (frames) => frames.reduce((all, frame) => [...all, { ...frame, at: all.length ? all.at(-1).at + all.at(-1).bytes.length : 0 }], []);
  const [video, audio] = [placed(pictures), placed(sounds)];
  // Every picture gets a timestamp, though its PES packet may begin inside the picture before.
  const overlap = random.oneOf(1, 8);
  const videoCuts = video.map(({ at }) => at - random.below(overlap));
  const audioCuts = random.oneOf([], audio.map(({ at }) => at));
  const units = [...pesPackets(video, VIDEO_PID, videoCuts, random), ...pesPackets(audio, AUDIO_PID, audioCuts, random)].sort((a, b) => a.time - b.time);
  for (const at of [units.length >> 1, random.oneOf(0, 3)]) units.splice(at, 0, ...tables(random));
  return transportPackets(units, random);
}
