// The page's rewind code, without a browser, against servers that follow docs/spec/past.md or lie.
import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, sign, webcrypto } from "node:crypto";
import { test } from "node:test";

import { Archive } from "../../web/rewind/archive.js";
import { Forgery } from "../../web/rewind/format.js";
import { Loader } from "../../web/rewind/loader.js";
import { RungGauge } from "../../web/rewind/rung_gauge.js";
import { until } from "./harness.mjs";

globalThis.crypto ??= webcrypto;
const { publicKey, privateKey } = generateKeyPairSync("ed25519");
const LINK = { id: "c", channel: [...Buffer.from(publicKey.export({ format: "jwk" }).x, "base64url")], options: new URLSearchParams() };
const RUNGS = [{ name: "high", height: 720 }, { name: "mid", height: 480 }, { name: "low", height: 240 }, { name: "audio", height: 0 }];
const HEAD = { event: "2-b", began_ms: 20_000, from_ms: 20_000, to_ms: 202_000, first: 10_000, last: 20_000, ended: true, window_ms: 1e6, rungs: RUNGS };
// By slot. The keyframe interval is 4 s at first, and then comes a break. Slot 101 begins at no switch point.
const KEYFRAMES = new Map([[10, true], [12, true], [100, true], [101, false]]);

const sha256 = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

function number(value, size) {
  const bytes = Buffer.alloc(size);
  bytes.writeUIntLE(value, 0, size);
  return bytes;
}

function signed(name, index, ...media) {
  const context = Buffer.from(`mixcast past ${name}`);
  return Buffer.concat([number(index.length, 4), index, sign(null, sha256(number(context.length, 4), context, index), privateKey), ...media]);
}

// Each slice has two segments, numbered after its slot.
function fileAt(name, head = HEAD) {
  if (name === "head") return signed(name, Buffer.from(JSON.stringify(head)));
  const [slot, slots] = [Number(name.split("/")[2]), [...KEYFRAMES.keys()]];
  const media = KEYFRAMES.has(slot) ? [Buffer.from(`${name} a`), Buffer.from(`${name} b`)] : [];
  const entries = media.flatMap((bytes, i) => [number(10 * slot + i, 6), number(2000 * slot + 500 + 1000 * i, 6), number(Number(i === 0 && KEYFRAMES.get(slot)), 1), number(bytes.length, 4), sha256(bytes)]);
  const around = [slots.findLast((each) => each < slot), slots.find((each) => each > slot)].map((each = 0) => number(each, 6));
  return signed(name, Buffer.concat([...around, number(1, 1), ...entries]), ...media);
}

// Each server is a function from a name to a file.
async function openArchive(servers, live = { id: -1, isPlaying: false }) {
  globalThis.fetch = async (url) => new Response(servers[url.match(/s(\d)/)[1]](url.split("/past/")[1]));
  const archive = new Archive(LINK, () => servers.map((_, i) => `http://s${i}.invalid/`), () => live);
  await archive.refresh(0);
  return archive;
}

async function load(archive, start, wish = () => ({})) {
  const got = [];
  const loader = new Loader(archive, new RungGauge(""), start, { hasRoom: () => true, wish: () => wish(got.length), onSegment: (segment) => got.push(segment) });
  await until("all has come", () => loader.isDone).finally(() => loader.close());
  return got;
}

const idsFrom = async (archive, start) => (await load(archive, start)).map(({ id }) => id);

test("a true slice of another event is refused", async () => {
  const archive = await openArchive([(name) => fileAt(name.replace("2-b", "1-a"))]);
  await assert.rejects(archive.slice({ rung: "high", slot: 10 }, assert.fail), Forgery);
});

test("a page that plays live refuses the true head of another event", async () => {
  const opens = async (head, id) => (await openArchive([(name) => fileAt(name, { ...HEAD, ...head })], { id, isPlaying: true })).isOpen;
  assert.equal(await opens({ ended: false }, 20_100), true);
  assert.equal(await opens({ ended: true }, 20_100), false);
  assert.equal(await opens({ ended: false }, 30_000), false);
  assert.equal(await opens({ ended: false }, 9000), false);
});

test("a server that alters a slice halfway is left, and each segment still comes once", async () => {
  const forger = (name) => (name === "head" ? fileAt(name) : Buffer.concat([fileAt(name).subarray(0, -1), Buffer.from("x")]));
  const got = await load(await openArchive([forger, fileAt]), { ms: 20_000 });
  assert.deepEqual(got.map(({ id }) => id), [100, 101, 120, 121, 1000, 1001, 1010, 1011]);
  assert.equal(Buffer.from(got[1].media).toString(), "2-b/high/10 b");
});

test("a seek goes back to a keyframe nearby, and forward out of a break", async () => {
  const archive = await openArchive([fileAt]);
  assert.equal((await idsFrom(archive, { ms: 23_000 }))[0], 100);
  assert.equal((await idsFrom(archive, { ms: 100_000 }))[0], 1000);
  assert.equal((await idsFrom(archive, { ms: 0 }))[0], 100);
  assert.equal((await idsFrom(archive, { ms: 203_000, wasShown: ({ id }) => id <= 121 }))[0], 120);
});

test("the rung changes only at a switch point", async () => {
  const got = await load(await openArchive([fileAt]), { ms: 24_000 }, (count) => ({ name: RUNGS[count / 2]?.name }));
  assert.deepEqual(got.map(({ rung }) => rung), ["high", "high", "mid", "mid", "mid", "mid"]);
});

test("a slow slice steps down at once, and three fast ones step up", () => {
  const gauge = new RungGauge("");
  assert.equal(gauge.choose(RUNGS, { maxHeight: 500 }), "mid");
  const after = (share) => (gauge.note(RUNGS, gauge.choose(RUNGS, {}), share), gauge.choose(RUNGS, {}));
  assert.deepEqual([0.5, 3, 9, 0.1, 0.1, 0.1, 0.9].map(after), ["high", "low", "low", "low", "low", "mid", "low"]);
});

test("a replay outlasts the restart of one server, and ends once none has it", async () => {
  const heads = [HEAD, HEAD];
  const archive = await openArchive(heads.map((_, i) => (name) => fileAt(name, heads[i])));
  heads[0] = { ...HEAD, event: "", ended: false, to_ms: 300_000 };
  for (let i = 0; i < 6; ++i) await archive.refresh(0);
  assert.ok(archive.isOpen);
  heads[1] = heads[0];
  await until("the replay has ended", async () => (await archive.refresh(0), !archive.isOpen));
});
