// Shows a viewer's stream: through WebCodecs where browser and stream allow it, and through mpegts.js otherwise.

import { CodecPlayer } from "./codec_player.js";
import { Controls } from "./controls.js";
import { MsePlayer } from "./mse_player.js";

// "Fewer glitches": the viewer can stall for this long before the picture does.
const STEADY_RESERVE_S = 1.5;

export class LivePlayer {
  controls;
  #open;
  #player;

  // It puts its picture and its controls into `screen`. `open` gives a ReadableStream of MPEG-TS, or a promise of
  // one. That stream begins with a keyframe, brings each segment as the viewer plays it, and ends at every break.
  // `options` are for the Controls.
  constructor(screen, open, options) {
    this.#open = open;
    this.#player = CodecPlayer.available() ? new CodecPlayer(open) : new MsePlayer(open);
    this.controls = new Controls(screen, () => this.#obey(), options);
    screen.prepend(this.#player.element);
    this.#obey();
  }

  get canPlay() {
    return !(this.#player instanceof MsePlayer) || MsePlayer.available();
  }

  get showing() {
    return this.#player.showing;
  }

  // How long after the viewer has played a picture it is on the screen.
  get bufferS() {
    return this.#player.bufferS;
  }

  // The picture's width and height.
  get size() {
    return this.#player.size;
  }

  // Call several times a second while video is arriving.
  steer() {
    if (this.#player.failed) this.use(new MsePlayer(this.#open));
    if (this.canPlay && !this.controls.paused) this.#player.steer();
    this.controls.soundBlocked = this.#player.soundBlocked;
  }

  // Goes on with another kind of player.
  use(player) {
    this.#player.stop();
    this.#player.element.replaceWith(player.element);
    this.#player = player;
    this.#obey();
  }

  // Browsers allow sound only once the person has clicked something, so this sets the volume on every change.
  #obey() {
    const { paused, muted, volume, steady } = this.controls;
    if (paused) this.#player.stop();
    this.#player.setVolume(muted ? 0 : volume);
    this.#player.setReserve(steady ? STEADY_RESERVE_S : 0);
  }
}
