// Keeps a <video> at the live edge, through mpegts.js. mixcast hands over each frame at its playback time, so the buffer here
// only has to cover this machine's own hiccups.

const TARGET_BUFFER_S = 0.25;
const HURRY_ABOVE_S = 0.4; // Play a little faster until the buffer is back at its target,
const JUMP_ABOVE_S = 0.6; // or jump, if that would take long.
const HURRY_RATE = 1.15;
const DAWDLE_RATE = 0.95; // While the fan's reserve is built up.
const STUCK_MS = 1500;

// What mpegts.js wants in place of a URL.
function loaderOf(open) {
  return class extends mpegts.BaseLoader {
    #reader = null;

    async open() {
      this._status = mpegts.LoaderStatus.kBuffering;
      let total = 0;
      try {
        this.#reader = (await open()).getReader();
        for (let chunk; this.isWorking() && (chunk = (await this.#reader.read()).value); total += chunk.length) {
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

export class MsePlayer {
  static available = () => Boolean(window.mpegts?.getFeatureList().mseLivePlayback);

  #video = Object.assign(document.createElement("video"), { playsInline: true });
  #reserveS = 0;
  #openStream;
  #source = null;
  #position = 0;
  #movedAt = 0;
  #drained = false;

  constructor(open) {
    this.#openStream = open;
  }

  get element() {
    return this.#video;
  }

  get showing() {
    return this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
  }

  get bufferS() {
    const { buffered, currentTime } = this.#video;
    return buffered.length ? Math.max(0, buffered.end(buffered.length - 1) - currentTime) : 0;
  }

  get size() {
    return [this.#video.videoWidth, this.#video.videoHeight];
  }

  get soundBlocked() {
    return this.#video.muted && this.#video.volume > 0;
  }

  // An iPhone ignores `volume`.
  setVolume(volume) {
    Object.assign(this.#video, { volume, muted: volume === 0 });
  }

  setReserve(seconds) {
    this.#reserveS = seconds;
  }

  steer() {
    if (this.#video.currentTime !== this.#position || (this.showing && this.#video.paused)) {
      this.#position = this.#video.currentTime;
      this.#movedAt = performance.now();
    }
    if (!this.#source || this.#drained || this.#stuck()) this.#open();
    else if (!this.#video.paused) this.#chase();
  }

  // Video is there but does not play: a hole in its timestamps, say. Waiting for a keyframe is no fault.
  #stuck() {
    if (!this.#video.buffered.length) this.#movedAt = performance.now();
    return performance.now() - this.#movedAt > STUCK_MS;
  }

  #chase() {
    const video = this.#video;
    if (video.seeking) return;
    const spareS = this.bufferS - this.#reserveS;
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
    this.#source = mpegts.createPlayer(
      { type: "mpegts", isLive: true, url: "live.ts" },
      {
        customLoader: loaderOf(this.#openStream),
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
    this.#source.attachMediaElement(this.#video);
    this.#source.load();
    this.#play();
  }

  // Browsers allow sound only once the person has clicked something.
  #play() {
    this.#video.play().catch((error) => {
      if (error.name !== "NotAllowedError" || this.#video.muted) return;
      this.#video.muted = true;
      this.#play();
    });
  }
}
