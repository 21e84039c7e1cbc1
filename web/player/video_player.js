// What the players that show a <video> have in common.

export const STILL_AFTER_MS = 1100;
const PAUSED_AFTER_MS = 300; // A browser that refuses sound pauses too, but then we play on without.

export class VideoPlayer {
  element = Object.assign(document.createElement("video"), { playsInline: true });
  started = false;
  waits = false; // It has paused itself, to fill its buffer.
  reserveS = 0;
  onPause; // Called with true or false when the browser pauses or resumes by itself, as for a media key.
  #movedAt = -Infinity;

  constructor() {
    const video = this.element;
    video.ontimeupdate = () => video.videoWidth > 0 && !video.paused && video.readyState >= video.HAVE_CURRENT_DATA && (this.#movedAt = performance.now());
    video.onpause = () => this.#tellIfPaused();
    video.onplay = () => {
      if (this.started || video.paused) return;
      video.pause(); // What it holds is old by now.
      this.onPause(false);
    };
  }

  // Whether the picture has moved in the last second.
  get showing() {
    return this.started && performance.now() - this.#movedAt < STILL_AFTER_MS;
  }

  get bufferS() {
    const { buffered, currentTime } = this.element;
    return buffered.length ? Math.max(0, buffered.end(buffered.length - 1) - currentTime) : 0;
  }

  get size() {
    return [this.element.videoWidth, this.element.videoHeight];
  }

  get soundBlocked() {
    return this.element.muted && this.element.volume > 0;
  }

  // An iPhone ignores `volume`.
  setVolume(volume) {
    Object.assign(this.element, { volume, muted: volume === 0 });
    if (this.started && !this.waits) this.#play(); // Unmuting without a click pauses it.
  }

  setReserve(seconds) {
    this.reserveS = seconds;
  }

  // Plays a new source.
  start(waits = false) {
    [this.started, this.waits, this.#movedAt] = [true, waits, -Infinity];
    if (!waits) this.#play();
  }

  wait(waits) {
    if (waits) this.element.pause();
    else if (this.waits) this.#play();
    this.waits = waits;
  }

  // Keeps the last picture. The next steer() begins afresh, at live.
  stop() {
    this.started = false;
    this.element.pause();
  }

  close() {
    this.stop();
    this.element.removeAttribute("src");
    this.element.load();
  }

  // Browsers allow sound only once the person has clicked something.
  #play() {
    this.element.play().catch((error) => {
      if (error.name !== "NotAllowedError") return;
      if (this.element.muted) return this.#tellIfPaused();
      this.element.muted = true;
      this.#play();
    });
  }

  // A browser may pause a hidden, silent video to save power. That is not the fan's wish.
  #tellIfPaused() {
    const video = this.element;
    const isPaused = () => this.started && !this.waits && video.paused && !video.ended && !video.error && !(document.hidden && video.muted);
    setTimeout(() => isPaused() && this.onPause(true), PAUSED_AFTER_MS);
  }
}
