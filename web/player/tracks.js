// A stream's two tracks, from the demuxer through WebCodecs to the canvas and the speaker. Each tells the clock
// what it needs, and follows it. Frames wait undecoded, since a hardware decoder lends out only a few pictures.

import { isOverdue } from "./gate.js";
import { MOST_SLACK_MS } from "./slack.js";

const DECODE_AHEAD_MS = 100;
const CANVAS_TO_SCREEN_MS = 20; // A refresh, and the wait for it.
const MAX_DECODE_MS = 100;
// A machine whose decoder has over so many pictures before it, for so long, is too slow, and drops what is left at each keyframe.
// A thread that was held up leaves such a backlog too, but the decoder works it off at once, unless it has over `most`.
const BACKLOG = { pictures: 15, ms: 500, most: 60 };
const MOST_UNSEEN = 600; // Pictures. Without a keyframe among so many, they are decoded after all.
const TIMESTAMP_ERROR_US = 500; // Safari's are at times off by one.
const FORGOTTEN_US = 1e6; // A picture that the decoder has passed by so much will not come. Safari may put them out of order.
// A decoder that has taken so many pictures over so long, and put out none, never will. H.264 holds back at most 16.
const MUTE_DECODER = { pictures: 20, ms: 3000 };
// Sound's margin is for decoding and the speaker's own error. A busy machine needs more, so each hole in the sound
// widens it, and it narrows again by a step a minute.
const SOUND_MARGIN_MS = { least: 15, step: 15, most: 120 };
const FRAMES_A_MINUTE = 2800;
const SOUND_AHEAD_MS = MOST_SLACK_MS + 150; // A hidden page may be woken only ten times a second.

const smooth = (mean, sample) => mean + (sample - mean) / 16;

function close(decoder) {
  if (decoder.state !== "closed") decoder.close();
}

export class PictureTrack {
  #clock;
  #canvas;
  #decoder;
  #sequence = null; // The parameter sets that the decoder is configured for.
  #waiting = [];
  #unseen = []; // Passed over while the page is hidden, from the last keyframe on.
  #decoding = new Map(); // By timestamp.
  #decoded = [];
  #decodeMs = 5;
  #behindSince = Infinity;
  #owed = { pictures: 0, since: Infinity }; // Since the decoder's last output.
  #spentPts = -Infinity; // The latest of a picture that was drawn or is repeated. Pictures come out of order.
  shownAt = -Infinity;
  shownPts = NaN;
  pictures = { due: 0, dropped: 0 }; // Of those that came in time to be seen.
  onShown; // Is called after each picture.
  heldMs = 0; // From a picture's arrival to the screen.

  constructor(clock, canvas, error) {
    this.#clock = clock;
    this.#canvas = canvas;
    this.#decoder = new VideoDecoder({ output: (frame) => this.#take(frame), error });
  }

  get idle() {
    return !this.#waiting.length && !this.#decoded.length;
  }

  get hasMuteDecoder() {
    return this.#owed.pictures > MUTE_DECODER.pictures && this.#owed.until - this.#owed.since > MUTE_DECODER.ms;
  }

  add(now, picture) {
    this.#waiting.push({ ...picture, arrived: now });
    if (picture.repeated) this.#spentPts = Math.max(this.#spentPts, picture.pts);
    this.#clock.notePicture(now, now + this.#decodeMs + CANVAS_TO_SCREEN_MS - picture.dts);
  }

  advance(now) {
    const drawing = now + CANVAS_TO_SCREEN_MS - this.#clock.offset;
    const rests = document.hidden && this.shownAt > -Infinity;
    while (rests && this.#waiting[0]?.dts <= drawing) this.#passOver(now, this.#waiting.shift());
    if (!rests || this.#unseen.length > MOST_UNSEEN) for (const picture of this.#unseen.splice(0)) this.#decode(now, picture);
    while (!rests && this.#waiting[0]?.dts <= drawing + DECODE_AHEAD_MS) this.#decode(now, this.#waiting.shift());
    const due = this.#decoded.splice(0, this.#decoded.findLastIndex(({ pts }) => pts <= drawing) + 1);
    if (!rests) due.forEach((picture) => this.#count(picture, picture !== due.at(-1)));
    if (due.at(-1)?.pts > this.#spentPts && !isOverdue(due.at(-1).bornAt)) this.#draw(now, due.at(-1));
    for (const { frame } of due) frame.close();
  }

  close() {
    close(this.#decoder);
    for (const { frame } of this.#decoded.splice(0)) frame.close();
  }

  #decode(now, { pts, dts, key, codec, sequence, data, arrived, bornAt }) {
    const backlog = this.#decoder.decodeQueueSize;
    this.#behindSince = backlog > BACKLOG.pictures ? Math.min(this.#behindSince, now) : Infinity;
    if (codec && (now - this.#behindSince > BACKLOG.ms || backlog > BACKLOG.most)) this.#dropUndecoded();
    if (codec && sequence !== this.#sequence) this.#configure(codec, sequence);
    if (!this.#sequence) return;
    const timestamp = Math.round(pts * 1000);
    this.#decoding.set(timestamp, { pts, arrived, bornAt, expected: now + pts - dts });
    this.#owed = { pictures: this.#owed.pictures + 1, since: Math.min(this.#owed.since, now), until: now };
    this.#decoder.decode(new EncodedVideoChunk({ type: key ? "key" : "delta", timestamp, data }));
  }

  // To the rest of the page it counts as shown, so that cues and captions keep their time.
  #passOver(now, picture) {
    if (picture.codec) this.#unseen = [];
    this.#unseen.push(picture);
    this.#owed = { pictures: 0, since: Infinity };
    if (picture.pts > this.#spentPts && !isOverdue(picture.bornAt)) this.#noteShown(now, picture);
  }

  #count({ pts, arrived }, isDropped) {
    if (pts <= this.#spentPts || arrived + CANVAS_TO_SCREEN_MS > pts + this.#clock.offset) return;
    ++this.pictures.due;
    this.pictures.dropped += isDropped;
  }

  #dropUndecoded() {
    for (const picture of this.#decoding.values()) this.#count(picture, true);
    this.#decoder.reset();
    this.#decoding.clear();
    this.#sequence = null;
  }

  // The decoder still holds the last pictures of the old size, and works through its queue in order.
  #configure(codec, sequence) {
    if (this.#sequence) this.#decoder.flush().catch(() => {}); // A failure also reaches the decoder's own callback.
    this.#decoder.configure({ codec, optimizeForLatency: true });
    this.#sequence = sequence;
  }

  #take(frame) {
    const now = performance.now();
    const nearest = [...this.#decoding.keys()].find((timestamp) => Math.abs(timestamp - frame.timestamp) < TIMESTAMP_ERROR_US);
    const picture = this.#decoding.get(nearest);
    for (const timestamp of this.#decoding.keys()) if (timestamp === nearest || timestamp < frame.timestamp - FORGOTTEN_US) this.#decoding.delete(timestamp);
    this.#owed = { pictures: 0, since: Infinity };
    if (!picture) return frame.close();
    const tookMs = Math.max(0, Math.min(now - picture.expected, MAX_DECODE_MS));
    if (!this.#decoder.decodeQueueSize) this.#decodeMs = smooth(this.#decodeMs, tookMs);
    this.#decoded.push({ ...picture, frame });
    this.#decoded.sort((a, b) => a.pts - b.pts);
    this.advance(now);
  }

  #draw(now, { frame, arrived, pts }) {
    const [width, height] = [frame.displayWidth, frame.displayHeight];
    if (this.#canvas.width !== width || this.#canvas.height !== height) Object.assign(this.#canvas, { width, height });
    this.#canvas.getContext("2d", { alpha: false }).drawImage(frame, 0, 0, width, height);
    this.#noteShown(now, { arrived, pts });
  }

  #noteShown(now, { arrived, pts }) {
    this.heldMs = smooth(this.heldMs, now + CANVAS_TO_SCREEN_MS - arrived);
    [this.shownAt, this.shownPts, this.#spentPts] = [now, pts, pts];
    this.onShown?.();
  }
}

export class SoundTrack {
  #clock;
  #speaker;
  #decoder;
  #format = null;
  #waiting = [];
  #decoding = []; // Timestamps. A decoder makes up its own by counting samples, and so drifts from the stream's.
  #marginMs = SOUND_MARGIN_MS.least;
  #wasDry = true;

  constructor(clock, speaker, error) {
    this.#clock = clock;
    this.#speaker = speaker;
    this.#decoder = new AudioDecoder({ output: (sound) => this.#take(sound), error });
  }

  get idle() {
    return !this.#waiting.length;
  }

  add(now, sound) {
    if (sound.repeated) return;
    this.#waiting.push(sound);
    const earliest = this.#speaker.earliest;
    if (earliest !== null) this.#clock.noteSound(now, earliest + this.#marginMs - sound.pts);
  }

  advance(now) {
    const until = (this.#speaker.earliest ?? now) + SOUND_AHEAD_MS - this.#clock.soundOffset;
    while (this.#waiting[0]?.pts <= until) this.#decode(now, this.#waiting.shift());
  }

  close() {
    close(this.#decoder);
  }

  #decode(now, { pts, config, data, bornAt }) {
    if (isOverdue(bornAt - Math.max(0, pts + this.#clock.soundOffset - now))) return;
    if (String(config.description) !== this.#format) this.#decoder.configure(config);
    this.#format = String(config.description);
    this.#decoding.push(pts);
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: Math.round(pts * 1000), data }));
  }

  #take(sound) {
    const channels = Array.from({ length: sound.numberOfChannels }, () => new Float32Array(sound.numberOfFrames));
    channels.forEach((wave, planeIndex) => sound.copyTo(wave, { planeIndex, format: "f32-planar" }));
    this.#adaptMargin(this.#speaker.ranDry && !this.#wasDry);
    this.#speaker.play(channels, sound.sampleRate, this.#decoding.shift() + this.#clock.soundOffset);
    this.#wasDry = this.#speaker.ranDry || this.#speaker.earliest === null;
    sound.close();
  }

  #adaptMargin(hole) {
    const { least, step, most } = SOUND_MARGIN_MS;
    this.#marginMs = Math.max(least, Math.min(this.#marginMs + (hole ? step : -step / FRAMES_A_MINUTE), most));
  }
}
