// Real edges, and a client of the HTTP stream that follows docs/spec/http-stream.md.
import assert from "node:assert/strict";
import { createHash, createPublicKey, verify } from "node:crypto";
import { join } from "node:path";

import { until } from "./harness.mjs";
import { recordEvents } from "./promises.mjs";

export async function credentialFor(show, name, ...flags) {
  const office = show.mixcast("edge-credential", name, "--key", show.key ?? join(show.data, "event.key"), ...flags);
  assert.equal(await office.exited, 0, office.err);
  return office.out.trim();
}

export async function startEdge(show, name, ...flags) {
  const host = show.newHost();
  const addresses = ["--listen", `${host}:7800`, "--web", `${host}:8080`, "--metrics", `${host}:9100`];
  const program = show.mixcast("edge", show.link, "--credential", await credentialFor(show, name), "--upload-kbps", 100000, "--shards", 2, ...addresses, ...flags);
  const metric = async (key) => Number((await (await fetch(`http://${host}:9100/metrics`)).text()).match(new RegExp(`^mixcast_edge_${key}(?:{.*})? (.+)`, "m"))[1]);
  return Object.assign(program, { url: `http://${host}:8080/`, metric });
}

export function startViewer(show, name, ...flags) {
  const record = recordEvents(show, name);
  const [trackers, channel] = show.link.split("/").slice(2);
  record.output = join(show.folder, `${name}.ts`);
  record.program = show.mixcast("view", "--channel", channel, ...trackers.split(",").flatMap((tracker) => ["--tracker", tracker]), "--listen", `${show.newHost()}:7000`, "--output", record.output, "--events", record.path, ...flags);
  return record;
}

const sha256 = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

function assertSigned(channel, context, message, signature) {
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: Buffer.from(channel, "hex").toString("base64url") } });
  assert.ok(verify(null, sha256(Buffer.of(context.length, 0, 0, 0), Buffer.from(context), message), key, signature), `a forged ${context}`);
}

function takePiece(stream, channel, rung, piece) {
  const media = piece.subarray(23, 23 + piece.readUInt16LE(6));
  const count = media.at(-1) ?? 0;
  const first = count ? media.readUIntLE(media.length - 7, 6) : 0;
  const number = Buffer.from(piece.subarray(0, 6));
  if (count) number.writeUIntLE(first + count - 1, 0, 6);
  assertSigned(channel, count ? "segment" : "end", Buffer.concat([number, piece.subarray(11, 18), Buffer.of(0), sha256(piece.subarray(0, -64), Buffer.of(rung))]), piece.subarray(-64));
  stream.ended = count === 0;
  for (let i = 0, at = 0; i < count; ++i) {
    const size = media.readUInt16LE(media.length - 7 - 4 * (count - i));
    const bytes = media.subarray(at, at + size - (size % 188));
    stream.segments.push({ segment: first + i, rung: stream.ladder.rungs[rung - 1].name, bytes, sha256: sha256(bytes).toString("hex") });
    at += size;
  }
}

function takeFrame(stream, channel, type, payload) {
  const [signed, signature] = [payload.subarray(0, -64), payload.subarray(-64)];
  stream.types.push(type);
  if (type === 2) assertSigned(channel, "mixcast beacon", signed, signature);
  if (type === 3) stream.route = JSON.parse(payload);
  if (type === 5) stream.leave = JSON.parse(payload);
  if (type === 6) stream.ladder = JSON.parse(payload);
  if (type === 7) takePiece(stream, channel, payload[0], payload.subarray(1));
  if (type !== 4) return;
  const size = payload.readUInt16LE(6);
  assertSigned(channel, size ? "segment" : "end", Buffer.concat([payload.subarray(0, 6), payload.subarray(11, 18), Buffer.of(0), sha256(signed)]), signature);
  stream.segments.push({ segment: payload.readUIntLE(0, 6), size, keyframe: payload[10] >= 128, sha256: sha256(payload.subarray(23, 23 + size - (size % 188))).toString("hex") });
}

// `segments` fills until `closed` resolves. A refusal has `refusal` instead.
export async function openStream(show, url, query = "") {
  const channel = show.link.split("/").at(-1);
  const answer = await fetch(`${url}stream/${channel}?${query}`);
  assert.equal(answer.headers.get("Access-Control-Allow-Origin"), "*");
  if (!answer.ok) return { refusal: await answer.json() };
  const stream = { types: [], segments: [] };
  const reader = answer.body.getReader();
  const next = async () => (await reader.read().catch(() => ({}))).value;
  const read = async () => {
    for (let rest = Buffer.of(), more; (more = await next()); ) {
      rest = Buffer.concat([rest, more]);
      for (let end; rest.length >= 4 && rest.length >= (end = 4 + rest.readUIntLE(1, 3)); rest = rest.subarray(end)) takeFrame(stream, channel, rest[0], rest.subarray(4, end));
    }
  };
  return Object.assign(stream, { closed: read() });
}

export async function changeRung(show, url, stream, query) {
  const answer = await fetch(`${url}stream/${show.link.split("/").at(-1)}?change=${stream.ladder.stream}&${query}`);
  assert.equal(answer.status, 204);
}

export const flowing = (show, url, query) =>
  until(`${url} serves the stream`, async () => {
    const stream = await openStream(show, url, query);
    if (stream.refusal) throw new Error(stream.refusal.message);
    return until("video comes", () => stream.segments.length > 10 && stream);
  });

export async function startShow(show, ...flags) {
  await show.makeClip("clip.ts", 90);
  const origin = recordEvents(show, "origin");
  await show.broadcast("--input", "clip.ts", "--upload-kbps", 20000, "--events", origin.path, "--no-port-mapping", ...flags);
  return origin;
}
