// Makes one paced stream of an edge's segments and the mesh's, by their numbers, so that the player never learns of a
// change between them (journal/first-picture.md).
//
// An edge's segments come as soon as they exist, and wait here until they are `delayMs` old. The mesh's come when its
// viewer plays them, at a delay of its own. So `delayMs` glides to that one. Once they have met, it only *follows*:
// it passes each of the viewer's segments on at once, and all decisions about delay and skips are the viewer's again.
// In an event with edges it never follows, and keeps a buffer of its own, so that an edge can fill a gap (journal/page-buffer.md).
//
// In a ladder the two may bring different rungs. Both wait here, and the rung changes only at a keyframe.

import { sleptMs, uptime } from "../time.js";
import { Feed } from "./feed.js";
import { SkipFinder } from "./skips.js";

/**
 * @typedef {import("./connection.js").Segment} Segment
 * @typedef {Segment & {pacedFrom: number, cameAt: number, mesh?: {follows?: number}}} Queued `pacedFrom` is its birth by the edge's clock.
 */

// These five are as in src/protocol/mesh/playback/playback.cpp, which has their reasons.
const STRETCH = 0.08;
const HURRY_MS = 1800;
const HURRY_CUSHION_MS = 450;
const LONGEST_LEAD_MS = 1500;
const MOST_DELAY_MS = 5000;
const STREAM_DELAY_MS = 1200; // Time to notice a dead edge and to reach the next. A mesh of browsers needs about as much.
const FAR_BEHIND_MS = 1000; // Less than this is not worth a jump.
// A large first keyframe uses up TCP's slow start, so what follows it may come a round trip later. In a ladder a keyframe spans many
// segments, so the first does not tell its size.
const LARGE_KEYFRAME_BYTES = 50_000;
const START_CUSHION_MS = 200;
const LONGEST_CUSHION_WAIT_MS = 800; // From the first part of the keyframe.
const LATE_MS = 2850; // Further behind, a picture is no longer live, and a jump is better than a long glide.
const OLDEST_MS = 5300;
const OLDEST_WANTED_MS = 4300; // To go on from an older segment would lose more time than promise 3 allows.
const FREEZE = { leastMs: 1900, oldestMs: 3500 }; // After a freeze of the page, nothing older is played.
const RESUMING_DELAY_MS = 2000; // After a break the mesh's keyframe waits until this age, since an edge may bring the one before.
// A better estimate of an edge's clock must not make the picture jump, so pacing follows it at this rate.
const CLOCK = { slew: 0.01, smallStepMs: 1000 };
const HARMLESS_DOUBT_MS = 500; // The most delay and the oldest age leave room for so much.
const GAP_WAIT_MS = 1000; // For an edge to bring what lies before the mesh's first segment. While it flows, it has for as long as that can be played.
const SAME_MOMENT_MS = 15;
const LONGEST_SILENCE_MS = 1100; // A segment holds at most 1 s.
const MOST_QUEUED = 4096;
const OTHER_RUNG_LEAD_MS = 60; // By which the mesh's keyframe is to come before the edge's is due.
const MESH_PAUSE_MS = 200; // After which the mesh's rung is left for the edge's.
// After a downlink has narrowed, a switch point must still be unplayed by the time that a lower rung can have come.
const LADDER_DELAY_MS = 2700;

/** @type {(value: number, least: number, most: number) => number} */
const clamp = (value, least, most) => Math.max(least, Math.min(value, most));

/** @param {Segment} segment */
const excessDoubtMs = ({ doubtMs = 0 }) => Math.max(doubtMs - HARMLESS_DOUBT_MS, 0);

export class Splicer {
  feed = new Feed();
  delayMs = 0;
  /** The event's fixed delay, or 0. */
  fixedDelayMs = 0;
  /** 0 in an event without edges. */
  leastDelayMs = 0;
  following = true;
  /** The signed end has been reached. */
  ended = false;
  #onChange;
  #skips = new SkipFinder();
  /** @type {Queued[]} By number, and the mesh's first. */
  #queue = [];
  /** @type {Queued | undefined} */
  #last;
  /** @type {Segment | undefined} It goes by its birth, since in a ladder its number is no segment's. */
  #end;
  #playedAt = -Infinity;
  #sleptMs = 0; // When it last played.
  #beganAt = -Infinity;
  #advancedAt = -Infinity;
  #oldestBornAt = -Infinity;
  /** @type {Map<number, number>} By number, of what edges have brought lately. */
  #edgeBirths = new Map();
  #edge = { id: -1, cameAt: -Infinity, clockMs: NaN };
  #mesh = { id: -1, rung: 0, delayMs: 0, cameAt: -Infinity, beganAt: -Infinity, clockSkewMs: 0 };
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /** @param {() => void} onChange Called when video begins or resumes, and at the end. */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  get playing() {
    return !this.ended && uptime() - this.#playedAt < LONGEST_SILENCE_MS;
  }

  get holdsMore() {
    return this.#queue.length > 0;
  }

  /** The rung that is being played. */
  get rung() {
    return this.#last?.rung ?? 0;
  }

  /** Whether the mesh's segments come in time to be played. */
  get meshSuffices() {
    const next = this.#meshFlows && this.playing ? this.wanted : null;
    return next?.rung === this.#mesh.rung && next.id > this.#mesh.id && this.#mesh.delayMs <= this.delayMs + SAME_MOMENT_MS;
  }

  /** The first segment that is missing, if it could still be played, and the rung of the one before it. */
  get wanted() {
    const newest = this.#lastInRow;
    return newest && newest.bornAt > Math.max(uptime() - (this.fixedDelayMs ? OLDEST_MS : OLDEST_WANTED_MS), this.#oldestBornAt) ? { id: newest.id + 1, rung: newest.rung } : null;
  }

  /** For how long it can play on. */
  get bufferMs() {
    const newest = this.#lastInRow;
    return newest && this.#last ? newest.pacedFrom + this.delayMs - uptime() : 0;
  }

  /** @param {number} doubtMs Of an edge's clock. Returns whether that leaves no room for the delay that it aims at. */
  isCrampedBy(doubtMs) {
    return doubtMs > HARMLESS_DOUBT_MS && this.#targetMs + doubtMs > MOST_DELAY_MS;
  }

  /** Whether the page has been frozen, and has played nothing since. */
  get wasFrozen() {
    return this.#last !== undefined && this.#last.bornAt < this.#oldestBornAt;
  }

  /** How long it is until the keyframe that cut() would return is played. */
  get msUntilCut() {
    return (this.#cutPoint?.pacedFrom ?? -Infinity) + this.delayMs - uptime();
  }

  /** Makes room for another rung: forgets what an edge has brought from its newest unplayed keyframe on. Returns that one's number. */
  cut() {
    const id = this.#cutPoint?.id;
    if (id !== undefined) this.#queue = this.#queue.filter((each) => each.id < id || each.mesh);
    return id;
  }

  /** The mesh may go on in another rung than a keyframe that the stream leaves behind. So this forgets the first that the mesh has yet to bring, and all after it. */
  leaveToMesh() {
    const at = this.#queue.findIndex(({ id, keyframe }) => keyframe && id > this.#mesh.id);
    if (at >= 0) this.#queue.length = at;
  }

  /** @param {Segment & {bornMs?: number}} segment `bornMs` is by the event's clock. */
  fromEdge(segment) {
    if (segment.isEnd) return void (this.#end = segment);
    const clockMs = Number(segment.bornMs) - segment.bornAt;
    const [stepMs, slewMs] = [clockMs - this.#edge.clockMs, CLOCK.slew * Math.min(uptime() - this.#edge.cameAt, LONGEST_SILENCE_MS)];
    const lagMs = this.#last && Math.abs(stepMs) < CLOCK.smallStepMs ? stepMs - clamp(stepMs, -slewMs, slewMs) : 0;
    this.#edge = { id: segment.id, cameAt: uptime(), clockMs: clockMs - lagMs };
    this.#edgeBirths.set(segment.id, segment.bornAt + lagMs);
    for (const id of this.#edgeBirths.keys()) if (this.#edgeBirths.size <= MOST_QUEUED || !this.#edgeBirths.delete(id)) break;
    this.#add({ ...segment, pacedFrom: segment.bornAt + lagMs, cameAt: uptime() });
  }

  /** @type {(segment: Segment, follows?: number) => void} `follows` is the number before it, unless the viewer had a break. */
  fromMesh(segment, follows) {
    const [cameAt, edgeBirth] = [uptime(), this.#edgeBirths.get(segment.id)];
    const clockSkewMs = edgeBirth === undefined ? this.#mesh.clockSkewMs : segment.bornAt - edgeBirth;
    const pacedFrom = segment.bornAt - clockSkewMs;
    this.#mesh = { id: segment.id, rung: segment.rung, delayMs: cameAt - pacedFrom, cameAt, beganAt: follows === undefined ? cameAt : this.#mesh.beganAt, clockSkewMs };
    this.#add({ ...segment, pacedFrom, cameAt, mesh: { follows } });
  }

  noteMeshBreak() {
    this.#mesh.cameAt = -Infinity;
  }

  /** Call ten times a second. */
  tick() {
    this.#advance();
  }

  close() {
    clearTimeout(this.#timer);
    this.#queue = [];
    this.feed.break();
  }

  get #cutPoint() {
    return this.#queue.filter(({ keyframe, mesh }) => keyframe && !mesh).at(-1);
  }

  get #lastInRow() {
    /** @type {(before: Queued, next: Queued) => boolean} */
    const continues = (before, next) => (next.id === before.id + 1 || next.mesh?.follows === before.id) && (next.keyframe || next.rung === before.rung);
    return this.#queue.reduce((before, next) => (before && continues(before, next) ? next : before), this.#last ?? (this.#queue[0]?.keyframe ? this.#queue[0] : undefined));
  }

  get #leastMs() {
    return this.fixedDelayMs ? 0 : this.leastDelayMs;
  }

  get #meshFlows() {
    return uptime() - this.#mesh.cameAt < LONGEST_SILENCE_MS;
  }

  get #targetMs() {
    const meshMs = this.#mesh.delayMs + (this.#mesh.rung === this.rung ? 0 : OTHER_RUNG_LEAD_MS);
    const streamMs = this.fixedDelayMs || (this.rung ? LADDER_DELAY_MS : STREAM_DELAY_MS);
    return clamp(this.#meshFlows && (meshMs < LATE_MS || !this.#leastMs) ? meshMs : streamMs, this.#leastMs, MOST_DELAY_MS);
  }

  /** @param {Queued} segment */
  #add(segment) {
    // A later event may have lower numbers. A leap of uptime() is no sign of one, since the clock may only have been set.
    const leapMs = segment.id <= (this.#last?.id ?? -1) ? sleptMs() - this.#sleptMs : 0;
    if (this.#last && segment.bornAt - leapMs - this.#last.bornAt > OLDEST_MS) this.#last = undefined;
    if (segment.id <= (this.#last?.id ?? -1) || this.#queue.length === MOST_QUEUED) return;
    let at = this.#queue.length;
    while (at > 0 && this.#queue[at - 1].id >= segment.id) --at;
    const twins = this.#queue.slice(at, at + 2).filter(({ id, mesh, rung }) => id === segment.id && (rung === segment.rung || !mesh !== !segment.mesh));
    const [mesh, edge] = [true, false].map((isMesh) => [...twins, segment].find((each) => Boolean(each.mesh) === isMesh));
    this.#queue.splice(at, twins.length, ...[mesh ?? [], edge && edge.rung !== mesh?.rung ? edge : []].flat());
    this.#advance();
  }

  #advance() {
    clearTimeout(this.#timer);
    if (this.#last && this.#leastMs && uptime() - this.#advancedAt > FREEZE.leastMs) this.#oldestBornAt = uptime() - FREEZE.oldestMs;
    this.#advancedAt = uptime();
    while (this.#queue.length > 0) {
      const [next, now] = [this.#queue[0], uptime()];
      const fits = !this.#last || (next.id > this.#last.id && (next.keyframe || next.rung === this.rung));
      const waitMs = fits ? this.#dueAt(now, next) - now : 0;
      if (waitMs >= 1) return void (this.#timer = setTimeout(() => this.#advance(), waitMs));
      this.#queue.shift();
      if (fits && next.bornAt >= this.#oldestBornAt && (next.mesh || this.#isPlayable(now, next))) this.#play(now, next);
      else if (fits) this.#skips.noteDrop();
    }
    if (this.ended || !this.#end || uptime() < this.#end.bornAt + this.delayMs) return;
    this.ended = true;
    this.feed.break();
    queueMicrotask(this.#onChange);
  }

  /** @param {Queued} next */
  #goesOn(next) {
    return this.#last !== undefined && (next.mesh?.follows === this.#last.id || this.#skips.goesOn(next));
  }

  /** @type {(now: number, next: Queued) => boolean} After a takeover, an edge may bring moments that have been shown. */
  #isPlayable(now, next) {
    if (now - next.bornAt > OLDEST_MS - excessDoubtMs(next)) return false;
    return this.#goesOn(next) || (next.keyframe && next.pacedFrom > (this.#last?.pacedFrom ?? -Infinity) && !this.#skips.shown.has(next));
  }

  /** @type {(now: number, next: Queued) => number} */
  #dueAt(now, next) {
    if (next.mesh && !this.#goesOn(next)) {
      const filledAt = this.#last && this.#edge.id < next.id ? Math.min(Math.max(next.cameAt + GAP_WAIT_MS, this.#last.pacedFrom + MOST_DELAY_MS), this.#edge.cameAt + 2 * GAP_WAIT_MS) : now;
      return this.#leastMs && this.#playedAt > -Infinity ? Math.max(filledAt, next.pacedFrom + RESUMING_DELAY_MS) : filledAt;
    }
    if (next.mesh && this.following) return now;
    const newest = this.#queue[this.#queue.length - 1];
    const lacksCushion = (next.rung > 0 || next.media.length > LARGE_KEYFRAME_BYTES) && newest.pacedFrom - next.pacedFrom < START_CUSHION_MS;
    const cushionedAt = lacksCushion ? next.cameAt + LONGEST_CUSHION_WAIT_MS : now;
    const firstDelayMs = Math.min(Math.min(this.fixedDelayMs, MOST_DELAY_MS) - LONGEST_LEAD_MS, MOST_DELAY_MS - excessDoubtMs(next));
    if (!this.#last) return Math.max(next.pacedFrom + firstDelayMs, cushionedAt);
    this.#hurry(now);
    const dueAt = next.pacedFrom + this.delayMs - (next.mesh ? SAME_MOMENT_MS : 0);
    return this.#last.mesh && !next.mesh && next.rung !== this.rung ? Math.max(dueAt, this.#mesh.cameAt + MESH_PAUSE_MS) : dueAt;
  }

  /** @param {number} now */
  #hurry(now) {
    const aimMs = this.#targetMs;
    const isLate = this.delayMs > LATE_MS && aimMs < LATE_MS;
    if (!isLate && (now - this.#beganAt >= HURRY_MS || this.delayMs <= aimMs + FAR_BEHIND_MS)) return;
    const neededMs = this.delayMs - this.bufferMs + HURRY_CUSHION_MS;
    if (neededMs < (isLate ? LADDER_DELAY_MS : aimMs)) this.delayMs = Math.max(aimMs, neededMs);
  }

  /** @type {(now: number, segment: Queued) => void} */
  #play(now, segment) {
    const [resumes, ageMs] = [!this.playing, now - segment.pacedFrom];
    const glideMs = STRETCH * clamp(segment.pacedFrom - (this.#last ?? segment).pacedFrom, 0, 1000);
    const goesOn = this.#goesOn(segment);
    this.#skips.note(segment);
    if (segment.bornAt > (this.#end?.bornAt ?? Infinity) + LONGEST_SILENCE_MS) [this.#end, this.ended] = [undefined, false];
    if (!goesOn) this.feed.break();
    this.feed.play(segment);
    const hasMet = now - segment.cameAt < SAME_MOMENT_MS && now - this.#mesh.beganAt > HURRY_MS; // A viewer hurries at first.
    this.following = Boolean(segment.mesh) && !this.#leastMs && (this.following || hasMet || !goesOn);
    // A segment that came late has stopped the picture, and the delay has grown by as much.
    const delayMs = this.following || !goesOn ? ageMs : Math.max(this.delayMs, segment.cameAt - segment.pacedFrom);
    this.delayMs = Math.min(delayMs + clamp(this.#targetMs - delayMs, -glideMs, glideMs), MOST_DELAY_MS - excessDoubtMs(segment));
    [this.#last, this.#playedAt, this.#sleptMs] = [segment, now, sleptMs()];
    if (resumes) this.#beganAt = now;
    if (resumes) queueMicrotask(this.#onChange);
  }
}
