// Keeps a <video> at the live edge, through mpegts.js. mixcast hands over each frame at its playback time, so the buffer here
// only has to cover this machine's own hiccups.

import { VideoPlayer } from "./video_player.js";

const TARGET_BUFFER_S = 0.25;
const HURRY_ABOVE_S = 0.4; // Play a little faster until the buffer is back at its target,
const JUMP_ABOVE_S = 0.6; // or jump, if that would take long.
const HURRY_RATE = 1.15;
const DAWDLE_RATE = 0.95; // While the fan's reserve is built up.
const STUCK_MS = 1500;

// What mpegts.js wants in place of a URL. `stopped` is an AbortSignal that ends the stream.
function loaderOf(open, stopped) {
  return class extends mpegts.BaseLoader {
    #reader = null;

    async open() {
      this._status = mpegts.LoaderStatus.kBuffering;
      let total = 0;
      try {
        this.#reader = (await open()).getReader();
        for (let chunk; this.isWorking() && !stopped.aborted && (chunk = (await this.#reader.read()).value); total += chunk.length) {
          if (this.isWorking()) this._onDataArrival(chunk.slice().buffer, total, total + chunk.length);
        }
      } catch {
        // To the player, a stream that fails has ended.
      }
      if (this.isWorking()) this._onComplete(0, total - 1);
      this.abort();
    }

    abort() {
      this._status = mpegts.LoaderStatus.kComplete;
      this.#reader?.cancel().catch(() => {});
    }
  };
}

export class MsePlayer extends VideoPlayer {
  static available = () => Boolean(window.mpegts?.getFeatureList().mseLivePlayback);

  #openStream;
  #source = null;
  #stopper = null;
  #position = 0;
  #movedAt = 0;
  #drained = false;

  constructor(open) {
    super();
    this.#openStream = open;
  }

  stop() {
    super.stop();
    this.#stopper?.abort();
  }

  steer() {
    if (this.element.currentTime !== this.#position || (this.showing && this.element.paused)) {
      this.#position = this.element.currentTime;
      this.#movedAt = performance.now();
    }
    if (!this.started || this.#drained || this.#stuck()) this.#open();
    else if (!this.element.paused) this.#chase();
  }

  // Video is there but does not play: a hole in its timestamps, say. Waiting for a keyframe is no fault.
  #stuck() {
    if (!this.element.buffered.length) this.#movedAt = performance.now();
    return performance.now() - this.#movedAt > STUCK_MS;
  }

  #chase() {
    const video = this.element;
    if (video.seeking) return;
    const spareS = this.bufferS - this.reserveS;
    if (spareS > JUMP_ABOVE_S) video.currentTime += spareS - TARGET_BUFFER_S;
    else if (spareS > HURRY_ABOVE_S) video.playbackRate = HURRY_RATE;
    else if (spareS < 0) video.playbackRate = DAWDLE_RATE;
    else if (spareS < TARGET_BUFFER_S) video.playbackRate = 1;
  }

  // The stream ends at every break, so a decoder never meets one. Each is opened afresh.
  #open() {
    mpegts.LoggingControl.enableAll = false;
    this.#source?.destroy();
    this.#drained = false;
    this.#stopper = new AbortController();
    this.#source = mpegts.createPlayer(
      { type: "mpegts", isLive: true, url: "live.ts" },
      {
        customLoader: loaderOf(this.#openStream, this.#stopper.signal),
        enableStashBuffer: false,
        lazyLoad: false,
        autoCleanupSourceBuffer: true,
        autoCleanupMaxBackwardDuration: 30,
        autoCleanupMinBackwardDuration: 15,
      },
    );
    for (const event of [mpegts.Events.LOADING_COMPLETE, mpegts.Events.ERROR]) {
      this.#source.on(event, () => (this.#drained = true));
    }
    this.#source.attachMediaElement(this.element);
    this.#source.load();
    this.start();
  }
}
