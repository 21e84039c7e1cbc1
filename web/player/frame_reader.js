// What both players take from a stream of segments: whole frames on one timeline, on which audio never holds video up
// for long.

import { uptime } from "../time.js";
import { Demuxer } from "./demuxer.js";
import { OLDEST_MS } from "./gate.js";

/**
 * @typedef {import("./demuxer.js").Frame} Frame
 * @typedef {import("./cue_reader.js").Cue} Cue
 * @typedef {{language?: string, onPicture?: (picture: import("./video_frames.js").Picture) => void, onCue?: (cue: Cue, nextPts: number) => void}} Audience
 */

// Between two pictures' timestamps. A longer step is another encoder, and a shorter one is jitter.
const LONGEST_STEP_MS = { back: 500, forward: 2000 };
// The pieces of one picture come together. After this long without a next picture, the open one is whole.
const PICTURE_SPAN_MS = 250;
// How far audio's timestamps may lie from those of the pictures that come with it, as far as the age of 6 s leaves room.
const SKEW_MS = { least: 700, most: 3500, margin: 700 };
const SLIDE_MS = { least: 900, most: 11_000 }; // As in HLS, a picture may stand for 10 s.
const LONGEST_BATCH_MS = 1200; // A muxer may gather audio for up to a second.

const isJump = (/** @type {number} */ step) => step < -LONGEST_STEP_MS.back || step > LONGEST_STEP_MS.forward;

export class FrameReader {
  /** Timestamps have begun afresh, so the player needs a new stream. */
  broken = false;
  /** What the player holds back on purpose. */
  reserveMs = 0;
  /** Whether the last segment was of a ladder's rung without video. */
  audioOnly = false;
  /** How many pictures in a row have come after the one before had stood for a while. */
  slides = 0;
  /** Of the latest frame of audio. */
  soundPts = NaN;
  #audience;
  /** @type {Cue[]} They wait for a frame, whose time those without one take. */
  #cues = [];
  #demuxer;
  #lastDts = NaN;
  #heardAtDts = NaN;
  #pictureBornAt = NaN; // Of the segment that brought the last picture.
  #soundShiftMs = 0;
  #freshSoundPts = NaN; // As it came, of the latest frame of audio that was no repeat.
  #picturesPaused = false; // No picture has come since that rung began, or since they stopped.
  /** The last picture's birth, and how far audio's timestamps have gone on since. */
  #sincePicture = { bornAt: NaN, soundMs: 0 };
  #lastSoundPts = NaN; // As it came.
  #soundAt = -Infinity; // When audio last came.

  /**
   * @param {(format: string) => boolean} canPlay Audio in other formats is left out.
   * @param {Audience} audience
   */
  constructor(canPlay, audience = {}) {
    this.#audience = audience;
    this.#demuxer = new Demuxer(canPlay);
    this.#demuxer.onCue = (cue) => this.#cues.push(cue);
  }

  get program() {
    return this.#demuxer.program;
  }

  /** Whether pictures have been coming without audio. */
  get silent() {
    return this.#lastDts - this.#heardAtDts > LONGEST_BATCH_MS;
  }

  /** Whether audio has been coming without pictures, in a rung that should have them. */
  get picturesStopped() {
    return this.#picturesPaused && !this.audioOnly && this.#sincePicture.soundMs > LONGEST_STEP_MS.forward;
  }

  /** Whether the last picture is meant to stand: audio goes on, and the one before it stood too. */
  get holdsSlide() {
    return this.slides > 0 && this.#sincePicture.soundMs < SLIDE_MS.most && uptime() - this.#soundAt < LONGEST_BATCH_MS;
  }

  /** @param {Uint8Array & {repeated: boolean, bornAt: number, audioOnly?: boolean}} segment As from gate.js. */
  read(segment) {
    const { repeated, bornAt } = segment;
    this.#demuxer.language = this.#audience.language ?? "";
    const last = segment.audioOnly && !this.audioOnly ? this.end() : [];
    this.audioOnly = Boolean(segment.audioOnly);
    if (this.audioOnly) [this.#picturesPaused, this.#lastDts, this.#pictureBornAt] = [true, NaN, NaN];
    const frames = [...this.#demuxer.push(segment, { repeated, bornAt })];
    if (Number.isNaN(this.#pictureBornAt) || frames.some(({ kind }) => kind === "picture")) this.#pictureBornAt = bornAt;
    else if (bornAt - this.#pictureBornAt > PICTURE_SPAN_MS) frames.push(...this.#demuxer.flush());
    return [...last, ...frames.filter((frame) => this.#place(frame, repeated ? 0 : uptime() - bornAt))];
  }

  /** The last picture of a stream that has ended. */
  end() {
    return [...this.#demuxer.flush()].filter((frame) => this.#place(frame, 0));
  }

  /** @type {(frame: Frame, ageMs: number) => boolean} Returns whether the frame is to be played. */
  #place(frame, ageMs) {
    if (frame.kind === "picture" || this.audioOnly) for (const cue of this.#cues.splice(0)) this.#audience.onCue?.(cue, frame.pts);
    if (frame.kind === "sound") return !this.broken && this.#placeSound(frame, ageMs);
    const step = frame.dts - this.#lastDts;
    this.broken ||= isJump(step) || (this.#picturesPaused && !frame.repeated && Math.abs(frame.dts - this.soundPts) > OLDEST_MS);
    if (step <= 0) frame.dts = this.#lastDts + 1;
    frame.pts = Math.max(frame.pts, frame.dts);
    this.#heardAtDts = Number.isNaN(step) ? frame.dts : Math.min(this.#heardAtDts + this.#sincePicture.soundMs, frame.dts);
    this.slides = this.picturesStopped || step > SLIDE_MS.least ? this.slides + 1 : 0;
    [this.#lastDts, this.#picturesPaused, this.#sincePicture] = [frame.dts, false, { bornAt: frame.bornAt ?? 0, soundMs: 0 }];
    this.#audience.onPicture?.(frame);
    return !this.broken;
  }

  /** @type {(sound: Frame, ageMs: number) => boolean} Audio that is too far from the pictures is played as it comes. */
  #placeSound(sound, ageMs) {
    const aloneMs = this.#measureAlone(sound);
    if (aloneMs > LONGEST_STEP_MS.forward) [this.#picturesPaused, this.#lastDts] = [true, NaN];
    const skew = sound.pts - this.#lastDts - aloneMs;
    if (Number.isNaN(skew) && !this.#picturesPaused) return false;
    if (!sound.repeated) {
      this.broken = this.#picturesPaused && isJump(sound.pts - this.#freshSoundPts);
      this.#freshSoundPts = sound.pts;
      if (this.broken) return false;
    }
    const most = Math.max(SKEW_MS.least, Math.min(OLDEST_MS - SKEW_MS.margin - ageMs - this.reserveMs, SKEW_MS.most));
    if (Math.abs(skew) < SKEW_MS.least / 2) this.#soundShiftMs = 0;
    else if (Math.abs(skew + this.#soundShiftMs) > most) this.#soundShiftMs = -skew;
    this.soundPts = sound.pts += this.#soundShiftMs;
    [this.#heardAtDts, this.#soundAt] = [this.#lastDts, uptime()];
    return true;
  }

  /** @param {Frame} sound For how long audio has gone on without pictures. A batch takes no time, and a stall brings no audio. */
  #measureAlone({ pts, bornAt = 0, repeated }) {
    const [since, step] = [this.#sincePicture, pts - this.#lastSoundPts];
    this.#lastSoundPts = pts;
    since.soundMs = this.audioOnly ? 0 : since.soundMs + (isJump(step) ? 0 : step || 0);
    return Math.min(since.soundMs, Math.max(bornAt - since.bornAt, repeated ? Infinity : 0));
  }
}
