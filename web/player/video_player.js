// What the players that show a <video> have in common.

export class VideoPlayer {
  element = Object.assign(document.createElement("video"), { playsInline: true });
  started = false;
  showing = false; // Once it has a picture, also while it seeks.
  reserveS = 0;

  constructor() {
    this.element.onloadeddata = () => (this.showing = this.started);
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
    if (this.started) this.#play(); // Unmuting without a click pauses it.
  }

  setReserve(seconds) {
    this.reserveS = seconds;
  }

  // Plays a new source.
  start() {
    [this.started, this.showing] = [true, false];
    this.#play();
  }

  // Keeps the last picture. The next steer() begins afresh, at live.
  stop() {
    this.started = this.showing = false;
    this.element.pause();
  }

  // Browsers allow sound only once the person has clicked something.
  #play() {
    this.element.play().catch((error) => {
      if (error.name !== "NotAllowedError" || this.element.muted) return;
      this.element.muted = true;
      this.#play();
    });
  }
}
