// Shows a viewer's stream: through WebCodecs where browser and stream allow it, and through mpegts.js otherwise.

import { CodecPlayer } from "./codec_player.js";
import { Controls } from "./controls.js";
import { MsePlayer } from "./mse_player.js";

// "Fewer glitches": the viewer can stall for this long before the picture does.
const STEADY_RESERVE_S = 1.5;

export class LivePlayer {
  #open;
  #controls;
  #player;

  // It puts its picture and its controls into `screen`. `open` gives a ReadableStream of MPEG-TS, or a promise of
  // one. That stream begins with a keyframe, brings each segment as the viewer plays it, and ends at every break.
  constructor(screen, open) {
    this.#open = open;
    this.#player = CodecPlayer.available() ? new CodecPlayer(open) : new MsePlayer(open);
    this.#controls = new Controls(screen, () => this.#obey());
    screen.prepend(this.#player.element);
    this.#obey();
  }

  get canPlay() {
    return this.#player instanceof CodecPlayer || MsePlayer.available();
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

  // Browsers allow sound only once the person has clicked something. Call unblockSound() from such a click.
  get soundBlocked() {
    return this.#player.soundBlocked;
  }

  unblockSound() {
    this.#obey();
  }

  // Call several times a second while video is arriving.
  steer() {
    if (this.#player.failed) this.#fallBack();
    if (this.canPlay) this.#player.steer();
  }

  #fallBack() {
    const { element } = this.#player;
    this.#player = new MsePlayer(this.#open);
    element.replaceWith(this.#player.element);
    this.#obey();
  }

  #obey() {
    this.#player.setVolume(this.#controls.volume);
    this.#player.setReserve(this.#controls.steady ? STEADY_RESERVE_S : 0);
  }
}
