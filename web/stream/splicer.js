// Makes one paced stream of an edge's segments and the mesh's, by their numbers, so that the player never learns of a
// change between them (journal/first-picture.md).
//
// An edge's segments come as soon as they exist, and wait here until they are `delayMs` old. The mesh's come when its
// viewer plays them, at a delay of its own. So `delayMs` glides to that one. Once they have met, it only *follows*:
// it passes each of the viewer's segments on at once, and all decisions about delay and skips are the viewer's again.

import { uptime } from "../time.js";
import { Feed } from "./feed.js";
import { ShownKeyframes } from "./repeats.js";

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
const OLDEST_MS = 5300;
const GAP_WAIT_MS = 1000; // For an edge to bring what lies before the mesh's first segment.
const SAME_MOMENT_MS = 15;
const LONGEST_SILENCE_MS = 1100; // A segment holds at most 1 s.
const MOST_QUEUED = 1024;

/** @type {(value: number, least: number, most: number) => number} */
const clamp = (value, least, most) => Math.max(least, Math.min(value, most));

export class Splicer {
  feed = new Feed();
  delayMs = 0;
  /** The event's fixed delay, or 0. */
  fixedDelayMs = 0;
  following = true;
  /** The signed end has been reached. */
  ended = false;
  #onChange;
  #shown = new ShownKeyframes();
  /** @type {Queued[]} By number. */
  #queue = [];
  /** @type {Queued | undefined} */
  #last;
  #playedAt = -Infinity;
  #beganAt = -Infinity;
  /** @type {Map<number, number>} By number, of what edges have brought lately. */
  #edgeBirths = new Map();
  #edge = { id: -1, cameAt: -Infinity };
  #mesh = { delayMs: 0, cameAt: -Infinity, beganAt: -Infinity, clockSkewMs: 0 };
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

  /** Whether the mesh's segments come in time to be played. */
  get meshSuffices() {
    return this.#meshFlows && this.#mesh.delayMs <= this.delayMs + SAME_MOMENT_MS;
  }

  /** The first segment that is missing, if it could still be played. */
  get wanted() {
    const newest = this.#queue.reduce((before, next) => (before && next.id === before.id + 1 ? next : before), this.#last);
    return newest && uptime() - newest.bornAt < OLDEST_MS ? newest.id + 1 : null;
  }

  /** @param {Segment} segment */
  fromEdge(segment) {
    this.#edge = { id: segment.id, cameAt: uptime() };
    this.#edgeBirths.set(segment.id, segment.bornAt);
    for (const id of this.#edgeBirths.keys()) if (this.#edgeBirths.size <= MOST_QUEUED || !this.#edgeBirths.delete(id)) break;
    if (!this.#queue.some(({ id }) => id === segment.id)) this.#add({ ...segment, pacedFrom: segment.bornAt, cameAt: uptime() });
  }

  /** @type {(segment: Segment, follows?: number) => void} `follows` is the number before it, unless the viewer had a break. */
  fromMesh(segment, follows) {
    const [cameAt, edgeBirth] = [uptime(), this.#edgeBirths.get(segment.id)];
    const clockSkewMs = edgeBirth === undefined ? this.#mesh.clockSkewMs : segment.bornAt - edgeBirth;
    const pacedFrom = segment.bornAt - clockSkewMs;
    this.#mesh = { delayMs: cameAt - pacedFrom, cameAt, beganAt: follows === undefined ? cameAt : this.#mesh.beganAt, clockSkewMs };
    this.#add({ ...segment, pacedFrom, cameAt, mesh: { follows } });
  }

  close() {
    clearTimeout(this.#timer);
    this.#queue = [];
    this.feed.break();
  }

  get #meshFlows() {
    return uptime() - this.#mesh.cameAt < LONGEST_SILENCE_MS;
  }

  get #targetMs() {
    return Math.min(this.#meshFlows ? this.#mesh.delayMs : this.fixedDelayMs || STREAM_DELAY_MS, MOST_DELAY_MS);
  }

  /** @param {Queued} segment */
  #add(segment) {
    if (this.#last && segment.bornAt - this.#last.bornAt > OLDEST_MS) this.#last = undefined; // A later event may have lower numbers.
    if (segment.id <= (this.#last?.id ?? -1) || this.#queue.length === MOST_QUEUED) return;
    this.#queue = [...this.#queue.filter(({ id }) => id !== segment.id), segment].sort((a, b) => a.id - b.id);
    this.#advance();
  }

  #advance() {
    clearTimeout(this.#timer);
    while (this.#queue.length > 0) {
      const [next, now] = [this.#queue[0], uptime()];
      const waitMs = this.#dueAt(now, next) - now;
      if (waitMs >= 1) return void (this.#timer = setTimeout(() => this.#advance(), waitMs));
      this.#queue.shift();
      if (next.mesh || this.#isPlayable(now, next)) this.#play(now, next);
    }
  }

  /** @param {Queued} next */
  #goesOn({ id, mesh }) {
    return this.#last !== undefined && (id === this.#last.id + 1 || mesh?.follows === this.#last.id);
  }

  /** @type {(now: number, next: Queued) => boolean} After a takeover, an edge may bring moments that have been shown. */
  #isPlayable(now, next) {
    if (now - next.bornAt > OLDEST_MS) return false;
    if (next.media.length === 0) return this.#last !== undefined;
    return this.#goesOn(next) || (next.keyframe && next.pacedFrom > (this.#last?.pacedFrom ?? -Infinity) && !this.#shown.has(next));
  }

  /** @type {(now: number, next: Queued) => number} */
  #dueAt(now, next) {
    if (next.mesh && !this.#goesOn(next)) return this.#last && this.#edge.id < next.id ? Math.min(next.cameAt, this.#edge.cameAt) + GAP_WAIT_MS : now;
    if (next.mesh && this.following) return now;
    if (!this.#last) return next.pacedFrom + Math.min(this.fixedDelayMs, MOST_DELAY_MS) - LONGEST_LEAD_MS;
    if (now - this.#beganAt < HURRY_MS && this.delayMs > this.#targetMs + FAR_BEHIND_MS) {
      const newest = this.#queue[this.#queue.length - 1];
      if (now - newest.pacedFrom + HURRY_CUSHION_MS < this.#targetMs) this.delayMs = this.#targetMs;
    }
    return next.pacedFrom + this.delayMs - (next.mesh ? SAME_MOMENT_MS : 0);
  }

  /** @type {(now: number, segment: Queued) => void} */
  #play(now, segment) {
    const [resumes, ageMs] = [!this.playing, now - segment.pacedFrom];
    const glideMs = STRETCH * clamp(segment.pacedFrom - (this.#last ?? segment).pacedFrom, 0, 1000);
    this.ended = !segment.mesh && segment.media.length === 0; // A rung's version of a segment may be empty too.
    if (this.ended || !this.#goesOn(segment)) this.feed.break();
    if (!this.ended) this.feed.play(segment);
    if (segment.keyframe) this.#shown.note(segment);
    const hasMet = now - segment.cameAt < SAME_MOMENT_MS && now - this.#mesh.beganAt > HURRY_MS; // A viewer hurries at first.
    this.following = Boolean(segment.mesh) && (this.following || hasMet || !this.#goesOn(segment));
    // A segment that came late has stopped the picture, and the delay has grown by as much.
    const delayMs = this.following || !this.#last ? ageMs : Math.max(this.delayMs, segment.cameAt - segment.pacedFrom);
    this.delayMs = Math.min(delayMs + clamp(this.#targetMs - delayMs, -glideMs, glideMs), MOST_DELAY_MS);
    [this.#last, this.#playedAt] = [segment, now];
    if (resumes) this.#beganAt = now;
    if (resumes || this.ended) queueMicrotask(this.#onChange);
  }
}
