// Publishes a file's tracks by Enhanced RTMP, as OBS does: the first of each kind in the original format, and
// the others as multitrack messages of one track each.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";

import { sleep, until } from "./harness.mjs";

const [CHUNK_SIZE, AUDIO, VIDEO, COMMAND] = [1, 8, 9, 20];
const CONFIG = 0;
const CHUNK_BYTES = 4096;

function tagsOf(flv) {
  const tags = [];
  for (let at = 13; at < flv.length; at += 15 + flv.readUIntBE(at + 1, 3))
    tags.push({ type: flv[at], ms: flv.readUIntBE(at + 4, 3), body: flv.subarray(at + 11, at + 11 + flv.readUIntBE(at + 1, 3)) });
  const media = tags.filter(({ type, body }) => [AUDIO, VIDEO].includes(type) && body.length > 2 && body[1] < 2);
  return media.map((tag) => (tag.body[1] === CONFIG ? { ...tag, ms: 0 } : tag));
}

function inTrack(track, tag) {
  if (track === 0) return tag;
  const [head, fourcc] = tag.type === VIDEO ? [0x86 | (tag.body[0] & 0x70), "avc1"] : [0x95, "mp4a"];
  const lacksTimeOffset = tag.type === VIDEO && tag.body[1] === CONFIG;
  return { ...tag, body: Buffer.concat([Buffer.of(head, tag.body[1]), Buffer.from(fourcc), Buffer.of(track), tag.body.subarray(lacksTimeOffset ? 5 : 2)]) };
}

function chunksOf({ type, ms = 0, body, stream = 1 }) {
  const header = Buffer.of(3, 0, 0, 0, 0, 0, 0, type, stream, 0, 0, 0);
  header.writeUIntBE(ms, 1, 3);
  header.writeUIntBE(body.length, 4, 3);
  const parts = [];
  for (let at = 0; at < body.length; at += CHUNK_BYTES) parts.push(at === 0 ? header : Buffer.of(0xc3), body.subarray(at, at + CHUNK_BYTES));
  return Buffer.concat(parts);
}

function amf(value) {
  if (value === null) return Buffer.of(5);
  if (typeof value === "string") return Buffer.concat([Buffer.of(2, 0, value.length), Buffer.from(value)]);
  if (typeof value === "number") return Buffer.concat([Buffer.of(0), Buffer.from(Float64Array.of(value).buffer).reverse()]);
  const fields = Object.entries(value).flatMap(([name, each]) => [amf(name).subarray(1), amf(each)]);
  return Buffer.concat([Buffer.of(3), ...fields, Buffer.of(0, 0, 9)]);
}

// `counts` has the number of tracks of each kind, such as { v: 3, a: 2 }.
export async function publishAsObs(show, file, counts, { host, port, key }) {
  const tracks = Object.entries(counts).flatMap(([kind, count]) => Array.from({ length: count }, (_, index) => ({ kind, index })));
  const splitter = show.ffmpeg(`-copyts -i ${file} ${tracks.map(({ kind, index }) => `-map 0:${kind}:${index} -c copy ${kind}${index}.flv`).join(" ")}`);
  assert.equal(await splitter.exited, 0, splitter.err);
  const tags = tracks.flatMap(({ kind, index }) => tagsOf(readFileSync(join(show.folder, `${kind}${index}.flv`))).map((tag) => inTrack(index, tag)));
  tags.sort((a, b) => a.ms - b.ms);

  const socket = connect({ host, port, noDelay: true }).setEncoding("latin1");
  show.atEnd(() => socket.destroy());
  let heard = "";
  socket.on("data", (text) => (heard += text));
  const command = (stream, ...values) => socket.write(chunksOf({ type: COMMAND, stream, body: Buffer.concat(values.map(amf)) }));
  socket.write(Buffer.concat([Buffer.of(3), Buffer.alloc(2 * 1536), chunksOf({ type: CHUNK_SIZE, stream: 0, body: Buffer.of(0, 0, CHUNK_BYTES >> 8, 0) })]));
  command(0, "connect", 1, { app: "live" });
  command(0, "createStream", 2, null);
  command(1, "publish", 3, null, key, "live");
  await until("it may publish", () => heard.includes("NetStream.Publish.Start"));
  const began = Date.now() - tags.find(({ ms }) => ms > 0).ms;
  for (const tag of tags) {
    if (began + tag.ms > Date.now()) await sleep(began + tag.ms - Date.now());
    socket.write(chunksOf(tag));
  }
  await once(socket.end(), "close");
}
