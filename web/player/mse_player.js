// Keeps a <video> at the live edge, through mpegts.js. mixcast hands over each frame at its playback time, so the buffer here
// only has to cover this machine's own hiccups.

import { uptime } from "../time.js";
import { join } from "./bytes.js";
import { FrameReader } from "./frame_reader.js";
import { isOverdue, OLDEST_MS } from "./gate.js";
import { releasePicturesAtResize } from "./held_pictures.js";
import { loadMpegts, playsAudio, playsVideo } from "./media_source.js";
import { playerOf } from "./mpegts_player.js";
import { stumblesAtNewRate } from "./quirks.js";
import { Remuxer } from "./remuxer.js";
import { slackFor } from "./slack.js";
import { Still } from "./still.js";
import { STILL_AFTER_MS, VideoPlayer } from "./video_player.js";

const TARGET_BUFFER_S = 0.25;
const HURRY_ABOVE_S = 0.4; // Play a little faster until the buffer is back at its target,
const JUMP_ABOVE_S = 0.6; // or jump, if that would take long.
const HURRY_RATE = 1.15;
const DAWDLE_BELOW_S = 0.15;
const DAWDLE_RATE = 0.88; // The viewer slows down by up to a tenth.
const SLACK_SHARE = 0.5; // All marks rise by this share of the slack. The least buffer covers the rest.
// A browser that must keep its pace has a longer buffer, as far as the promise leaves room. If that runs out, the picture waits once until it is full.
const LEAD = { mostS: 0.8, emptyS: 0.12, mostDelayS: 5.2 };
const SAFARI_SEEK_S = { least: 1.05, start: 0.1 }; // There, mpegts.js turns any earlier seek into one to the start.
const STUCK_MS = 1500;
const HELD_BACK_S = 0.1; // mpegts.js keeps the newest frames until the next ones come.
const FRAME_S = 0.02;
const SURELY_WOUND_S = 0.3; // For a browser that does not say which picture it has.
// The buffer ends where the sound does, and a muxer may send that in batches. So only what is left between two is spare.
const LONGEST_BATCH_S = 1;
// So many pictures, at most so far apart, are video again and no slides.
const FLUENT = { pictures: 3, stepMs: 500 };

// One stream, and where on the <video>'s timeline it may be shown.
//
// Media Source plays only where every track has data, and its tracks are fixed. So a run ends when a track stops or
// begins, and the next has the tracks that there are.
class Run {
  #remuxer = new Remuxer();
  #formats = null; // Of the tracks that mpegts.js has been told of.
  #leastMs = Infinity; // The earliest timestamp, which mpegts.js makes the timeline's zero.
  #spentMs = -Infinity; // The last of what is repeated or too old.
  #lastDts = NaN;
  #fluent = -Infinity; // Pictures that have come close together, since a keyframe.
  pictures = []; // From the last keyframe but one on, while they are not played.
  keyStepMs = 0; // From the picture before the last keyframe to that.
  frames;
  expectsAudio;
  expectsVideo;
  over = false;
  soughtS = 0; // Where the last seek went.
  bornAt = Infinity; // Of the newest segment.
  delayMs = 0; // Its age when it came.
  liveDelayMs = 0; // As gate.js has marked it.

  constructor({ expectsAudio = true, expectsVideo = true }, audience) {
    this.frames = new FrameReader(playsAudio, audience);
    this.expectsAudio = expectsAudio;
    this.expectsVideo = expectsVideo;
  }

  get showFromS() {
    return Math.max(0, (this.#spentMs - this.#leastMs) / 1000 + FRAME_S);
  }

  ptsAt(seconds) {
    return Number.isFinite(this.#leastMs) ? this.#leastMs + 1000 * seconds : NaN;
  }

  // Returns what mpegts.js gets for the segment.
  remux(segment) {
    [this.bornAt, this.delayMs, this.liveDelayMs] = [segment.bornAt, uptime() - segment.bornAt, segment.delayMs];
    const all = this.frames.read(segment);
    const { video, audio } = this.frames.program ?? {};
    this.over ||= this.frames.broken;
    if (all.length === 0 || !video) return new Uint8Array();
    const expected = () => ({ picture: this.expectsVideo ? video : undefined, sound: this.expectsAudio ? audio : undefined });
    const { picture, sound } = expected();
    const tables = this.#formats ? [] : this.#remuxer.tables(picture, sound);
    this.#formats ??= { picture: picture?.format, sound: sound?.format };
    this.#reviewTracks(all, segment.repeated);
    this.over ||= Object.entries(expected()).some(([kind, track]) => track?.format !== this.#formats[kind]);
    const frames = this.over ? [] : all.filter(({ kind }) => this.#formats[kind]);
    for (const frame of frames) this.#note(frame);
    return join([tables, ...frames.map((frame) => this.#remuxer.frame(frame))]);
  }

  #reviewTracks(frames, repeated) {
    const hears = !repeated && frames.some(({ kind }) => kind === "sound");
    if (hears || this.frames.silent) this.expectsAudio = hears;
    if (!this.expectsVideo) for (const frame of frames) if (frame.kind === "picture") this.#keep(frame);
    if (this.frames.picturesStopped) this.#fluent = -Infinity;
    const areRare = this.expectsVideo ? this.frames.picturesStopped || this.frames.slides > 1 : this.#fluent < FLUENT.pictures;
    if (!repeated) this.expectsVideo = !areRare || !this.expectsAudio;
  }

  #keep(picture) {
    const isClose = picture.dts - this.pictures.at(-1)?.dts <= FLUENT.stepMs;
    this.#fluent = isClose ? this.#fluent + 1 : -Infinity;
    if (picture.key) [this.pictures, this.#fluent] = [this.pictures.slice(this.pictures.findLastIndex(({ key }) => key)), Math.max(this.#fluent, 1)];
    if (picture.key || this.pictures.length > 0) this.pictures.push(picture);
  }

  #note({ kind, key, pts, dts = pts, repeated, bornAt }) {
    if (key) this.keyStepMs = dts - this.#lastDts;
    if (kind === "picture") this.#lastDts = dts;
    this.#leastMs = Math.min(this.#leastMs, dts);
    if (repeated || isOverdue(bornAt)) this.#spentMs = Math.max(this.#spentMs, pts);
  }
}

export class MsePlayer extends VideoPlayer {
  static available = playsVideo;

  #openStream;
  #audience;
  #source = null;
  #run = null;
  #position = 0;
  #movedAt = 0;
  #levels = []; // Of the buffer, lately.
  #still = new Still(this.element);
  #keepsPace = stumblesAtNewRate();

  constructor(open, audience) {
    super();
    this.#audience = audience;
    this.#openStream = open;
    loadMpegts();
    for (const type of ["loadeddata", "seeked"]) this.element.addEventListener(type, () => this.#begin());
  }

  get frames() {
    return this.#run?.frames;
  }

  get hasPicture() {
    return this.started && this.#still.size !== null && !this.element.style.visibility;
  }

  get showing() {
    return super.showing || (this.hasPicture && performance.now() - this.#still.shownAt < STILL_AFTER_MS);
  }

  get size() {
    return this.#still.size ?? super.size;
  }

  get shownPts() {
    return this.started ? this.#run.ptsAt(this.element.currentTime) : NaN;
  }

  stop() {
    super.stop();
    if (this.#run) this.#run.over = true;
    this.#run = null;
  }

  setReserve(seconds) {
    if (this.#keepsPace && this.started && seconds > this.reserveS + LEAD.mostS) this.wait(true);
    super.setReserve(seconds);
  }

  steer() {
    if (!loadMpegts()) return;
    if (this.#run) this.#run.frames.reserveMs = 1000 * this.reserveS;
    if (this.element.currentTime !== this.#position || (this.started && this.element.paused)) {
      this.#position = this.element.currentTime;
      this.#movedAt = performance.now();
    }
    this.#stopIfOverdue();
    if (this.#run?.expectsVideo) this.#still.clear();
    else if (this.#run?.pictures.length) this.#still.show(this.#run.frames.program.video, this.#run.pictures, this.shownPts);
    if (!this.#run || this.#run.over || this.#stuck()) this.#open();
    else if (!this.started) this.#begin();
    else if (this.waits) this.wait(this.bufferS < this.#cushionS);
    else if (!this.element.paused) this.#chase();
  }

  // Video is there but does not play: a hole in its timestamps, say. Waiting for a keyframe is no fault.
  #stuck() {
    if (!this.element.buffered.length) this.#movedAt = performance.now();
    return performance.now() - this.#movedAt > STUCK_MS;
  }

  get #overdue() {
    return isOverdue(this.#run.bornAt - 1000 * (this.bufferS + HELD_BACK_S));
  }

  // What the buffer's marks begin at.
  get #cushionS() {
    return Math.max(this.reserveS, this.#keepsPace ? Math.min(LEAD.mostS, LEAD.mostDelayS - this.#run.delayMs / 1000) : 0);
  }

  // All of the buffer's marks shrink when the viewer's delay leaves little room.
  get #scale() {
    const roomS = (OLDEST_MS - this.#run.delayMs) / 1000 - this.#cushionS - 2 * HELD_BACK_S;
    return Math.max(0.25, Math.min(roomS / JUMP_ABOVE_S, 1));
  }

  // A new stream is hidden and silent until it has been wound past all that must not be shown.
  #begin() {
    const video = this.element;
    if (this.started || !this.#run || video.seeking || !video.buffered.length) return;
    const { showFromS } = this.#run;
    if (video.currentTime >= showFromS && video.currentTime >= video.buffered.start(0) - FRAME_S && !this.#overdue) {
      this.#showOnceWound(this.#run);
      this.start(this.#keepsPace && this.bufferS < this.#cushionS);
      return this.#watchAge(this.#run);
    }
    const endS = video.buffered.end(video.buffered.length - 1);
    const leastS = this.#keepsPace && showFromS > SAFARI_SEEK_S.start ? SAFARI_SEEK_S.least : 0;
    const aimS = Math.max(leastS, showFromS + FRAME_S, video.buffered.start(0), endS - this.#cushionS - TARGET_BUFFER_S * this.#scale);
    if (aimS > video.currentTime && aimS < endS) video.currentTime = aimS;
  }

  // A seek can end before its picture is there, and until then the <video> still holds the keyframe.
  #showOnceWound(run) {
    const video = this.element;
    const { showFromS } = run;
    const show = () => run === this.#run && (video.style.visibility = "");
    if (showFromS === 0) return show();
    run.soughtS = video.currentTime;
    const look = () => video.requestVideoFrameCallback?.((_, { mediaTime }) => run === this.#run && (mediaTime >= showFromS - FRAME_S ? show() : look()));
    const wait = () => run === this.#run && (video.currentTime > run.soughtS + SURELY_WOUND_S ? show() : requestAnimationFrame(wait));
    look();
    wait();
  }

  // At each refresh, since a browser that wakes plays on at once.
  #watchAge(run) {
    this.#stopIfOverdue();
    if (run === this.#run) requestAnimationFrame(() => this.#watchAge(run));
  }

  #stopIfOverdue() {
    const video = this.element;
    if (!this.started || video.paused || video.readyState < video.HAVE_FUTURE_DATA || !this.#overdue) return;
    video.style.visibility = "hidden";
    this.stop();
  }

  #chase() {
    const video = this.element;
    if (video.seeking) return;
    const spareS = (this.#leastBufferS() - Math.max(this.#cushionS, this.#slackS)) / this.#scale;
    if (spareS > JUMP_ABOVE_S) this.#jump((spareS - TARGET_BUFFER_S) * this.#scale);
    else if (this.#keepsPace) this.wait(this.bufferS < Math.min(LEAD.emptyS, this.#cushionS));
    else if (spareS > HURRY_ABOVE_S) video.playbackRate = HURRY_RATE;
    else if (spareS < DAWDLE_BELOW_S) video.playbackRate = DAWDLE_RATE;
    else if (spareS < TARGET_BUFFER_S === video.playbackRate > 1) video.playbackRate = 1;
  }

  get #slackS() {
    return (SLACK_SHARE * slackFor(this.#run.liveDelayMs, 1000 * Math.max(...this.#levels.map(({ s }) => s)))) / 1000;
  }

  #leastBufferS() {
    const now = performance.now();
    this.#levels = [...this.#levels.filter(({ at }) => now - at < 1000 * LONGEST_BATCH_S), { at: now, s: this.bufferS }];
    return Math.max(Math.min(...this.#levels.map(({ s }) => s)), this.bufferS - LONGEST_BATCH_S);
  }

  #jump(seconds) {
    this.#run.soughtS = this.element.currentTime += seconds;
    for (const level of this.#levels) level.s -= seconds;
  }

  // The stream ends at every break, so a decoder never meets one. Each is opened afresh.
  #open() {
    const run = new Run(this.#run ?? {}, this.#audience);
    this.stop();
    this.#source?.destroy();
    this.element.style.visibility = "hidden";
    this.#run = run;
    this.#source = playerOf(this.#openStream, run);
    for (const event of [mpegts.Events.LOADING_COMPLETE, mpegts.Events.ERROR]) {
      this.#source.on(event, () => (run.over = true));
    }
    const source = this.#source;
    source.on(mpegts.Events.MEDIA_INFO, () => releasePicturesAtResize(source, () => run.keyStepMs));
    this.#source.attachMediaElement(this.element);
    this.#source.load();
  }
}
