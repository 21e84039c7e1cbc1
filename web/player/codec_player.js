// Plays through WebCodecs, a few frames behind the viewer's own clock.

import { PlayoutClock } from "./clock.js";
import { FrameReader } from "./frame_reader.js";
import { playsAudio, playsVideo } from "./media_source.js";
import { Speaker } from "./speaker.js";
import { PictureTrack, SoundTrack } from "./tracks.js";

const MAX_FAILURES = 3; // Of the decoders, in a row.
const STILL_AFTER_MS = 1100;
const PROVEN_AFTER_MS = 10_000;

class UnsupportedStream extends Error {}

// Whether a stream is better left to Media Source. More than two channels of AAC crash the tab in early releases of Safari 26.
export function needsMediaSource(program, frames) {
  if (program && (program.video?.format !== "h264" || (program.audio && program.audio.format !== "aac"))) return true;
  return frames.some(({ config }) => config && ![1, 2].includes(config.numberOfChannels));
}

// One stream, from a keyframe to a break.
class Run {
  #reader = null;
  #tracks;
  #ended = false;
  frames;
  began = performance.now();
  error = null;

  constructor(open, canvas, speaker, reserveMs, audience) {
    this.frames = new FrameReader((format) => format === "aac" || playsAudio(format), audience);
    const fail = (error) => (this.error ??= error);
    this.clock = new PlayoutClock(reserveMs);
    this.frames.reserveMs = reserveMs;
    this.picture = new PictureTrack(this.clock, canvas, fail);
    this.picture.onShown = audience?.onShown;
    this.#tracks = { picture: this.picture, sound: new SoundTrack(this.clock, speaker, fail) };
    this.#read(open).finally(() => this.#stopReading());
  }

  get over() {
    return this.error !== null || (this.#ended && Object.values(this.#tracks).every((track) => track.idle));
  }

  advance() {
    if (this.over) return;
    const now = performance.now();
    this.clock.advance(now);
    this.#guarded(() => Object.values(this.#tracks).forEach((track) => track.advance(now)));
    if (this.picture.hasMuteDecoder && !document.hidden && playsVideo()) this.error ??= new UnsupportedStream();
  }

  close() {
    this.#stopReading();
    for (const track of Object.values(this.#tracks)) track.close();
  }

  async #read(open) {
    try {
      this.#reader = (await open()).getReader();
      for (let chunk; !this.#ended && (chunk = (await this.#reader.read()).value); this.advance()) {
        this.clock.delayMs = chunk.delayMs;
        this.#guarded(() => this.#add(this.frames.read(chunk)));
      }
      if (!this.#ended) this.#add(this.frames.end());
    } catch {
      // To the player, a stream that fails has ended.
    }
  }

  #add(frames) {
    if (needsMediaSource(this.frames.program, frames)) throw new UnsupportedStream();
    const now = performance.now();
    for (const frame of frames) this.#tracks[frame.kind].add(now, frame);
    if (this.frames.broken) this.#stopReading();
  }

  #guarded(work) {
    try {
      work();
    } catch (error) {
      this.error ??= error;
    }
  }

  #stopReading() {
    this.#ended = true;
    this.#reader?.cancel().catch(() => {});
  }
}

export class CodecPlayer {
  // Only pages from HTTPS or from this machine have WebCodecs.
  static available = () => "VideoDecoder" in window && "AudioDecoder" in window;

  element = document.createElement("canvas");
  failed = false; // It cannot play this stream.
  playsAudioOnly = true;
  #open;
  #audience;
  #speaker = new Speaker();
  #run = null;
  #reserveMs = 0;
  #failures = 0;

  constructor(open, audience) {
    this.#audience = audience;
    this.#open = open;
    const everyRefresh = () => {
      this.#run?.advance();
      if (!this.failed) requestAnimationFrame(everyRefresh);
    };
    everyRefresh();
  }

  // Whether the picture has moved in the last second.
  get showing() {
    return performance.now() - this.#run?.picture.shownAt < STILL_AFTER_MS;
  }

  get hasPicture() {
    return this.#run?.picture.shownAt > -Infinity;
  }

  get bufferS() {
    return (this.#run?.picture.heldMs ?? 0) / 1000;
  }

  get size() {
    return [this.element.width, this.element.height];
  }

  get soundBlocked() {
    return this.#speaker.blocked;
  }

  get frames() {
    return this.#run?.frames;
  }

  get pictures() {
    return this.#run?.picture.pictures;
  }

  get shownPts() {
    return this.#run?.picture.shownPts;
  }

  setVolume(volume) {
    this.#speaker.volume = volume;
    this.#speaker.unblock();
  }

  setReserve(seconds) {
    this.#reserveMs = seconds * 1000;
    if (this.#run) this.#run.clock.reserveMs = this.#run.frames.reserveMs = this.#reserveMs;
  }

  steer() {
    if (this.#run?.over) this.#endRun();
    if (this.failed) return;
    this.#run ??= new Run(this.#open, this.element, this.#speaker, this.#reserveMs, this.#audience);
    this.#run.advance();
  }

  // Keeps the last picture. The next steer() begins afresh, at live.
  stop() {
    if (this.#run) this.#endRun();
    this.#speaker.silence();
  }

  close() {
    this.stop();
    this.#speaker.close();
    this.failed = true;
  }

  #endRun() {
    const { error, began } = this.#run;
    if (!error || performance.now() - began > PROVEN_AFTER_MS) this.#failures = 0;
    if (error) this.failed = error instanceof UnsupportedStream || ++this.#failures === MAX_FAILURES;
    this.#run.close();
    this.#run = null;
  }
}
