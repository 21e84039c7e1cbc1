// Shows a viewer's stream: through WebCodecs where browser and stream allow it, and through mpegts.js otherwise.

import { Captions } from "./captions.js";
import { CodecPlayer } from "./codec_player.js";
import { Controls } from "./controls.js";
import { Cues } from "./cues.js";
import { Gate } from "./gate.js";
import { captionOffers, languageOffers, qualityOffers } from "./menu.js";
import { MsePlayer } from "./mse_player.js";
import { crashesInWebCodecs, fillsScreenOnlyWithVideo } from "./quirks.js";
import { ScreenWakeLock } from "./wake_lock.js";
import { maxHeightFor, ScreenNeeds } from "./wish.js";

// "Fewer glitches": the viewer can stall for this long before the picture does,
const STEADY_RESERVE_MS = 1500;
// as far as that and the viewer's delay stay under this, which leaves the players their own buffer.
const MOST_STEADY_DELAY_MS = 5200;
const RESERVE_STEP_MS = 500;
const SOUND_START_MS = 500; // Sound that is allowed also looks blocked while its device opens.
const UNPLAYABLE_AFTER_MS = 8000; // Of video that came, and gave no picture.

const prefersWebCodecs = () => CodecPlayer.available() && !crashesInWebCodecs() && !(fillsScreenOnlyWithVideo() && MsePlayer.available());

export class LivePlayer {
  controls;
  seeksStill = false; // It is paused, and plays in silence until it has one picture to show.
  cues = new Cues(() => (this.audioOnly ? this.#player.frames.soundPts : this.#player.shownPts));
  #gate = new Gate();
  #wakeLock = new ScreenWakeLock();
  #captions = new Captions();
  #needs = new ScreenNeeds();
  #audience = { language: "", onPicture: (picture) => this.#captions.add((this.#newestPicture = picture)), onCue: (cue, nextPts) => this.cues.add(cue, nextPts), onShown: () => this.cues.advance() };
  #screen;
  #open;
  #openPast = null;
  #newestPicture;
  #unblockedAt = 0;
  #unshownMs = 0; // When the player last stopped.
  #player;
  #reserveMs = STEADY_RESERVE_MS;

  // It puts its picture and its controls into `screen`. `open` gives a ReadableStream as from segments.js, or a promise
  // of one. That stream begins with a keyframe, brings each segment as the viewer plays it, and ends at every break.
  // `options` are for the Controls.
  constructor(screen, open, options) {
    this.#open = async () => this.#openPast?.() ?? this.#gate.admit(await open());
    this.controls = new Controls(screen, () => this.#obey(), options);
    this.use();
    this.#screen = screen;
    screen.prepend(this.#player.element, this.#captions.element);
  }

  // What it asks of a ladder: a Wish, as in stream/supply.js. Read it several times a second.
  get wish() {
    const { quality } = this.controls;
    this.#needs.note(performance.now(), maxHeightFor(this.#screen, this.showing ? this.size : undefined), !document.hidden);
    const name = quality === "auto" || !this.#plays(quality) ? "" : quality;
    return { name, maxHeight: this.#needs.maxHeight, hidden: this.#needs.hidden && this.#plays("audio") };
  }

  // Whether it plays a ladder's rung without video.
  get audioOnly() {
    return Boolean(this.#player.frames?.audioOnly);
  }

  // Whether the last that it has had is audio whose pictures have stopped.
  get picturesStopped() {
    return Boolean(this.#player.frames?.picturesStopped);
  }

  // `playing` is the name of one of the ladder's `rungs`.
  offerRungs(rungs, playing) {
    const { quality } = this.controls;
    this.controls.offer("quality", qualityOffers(rungs.filter(({ name }) => this.#plays(name)), quality === playing ? "" : playing), quality);
  }

  // Whether the browser has any means to play a viewer's stream.
  get exists() {
    return !(this.#player instanceof MsePlayer) || MsePlayer.available();
  }

  // It keeps trying all the same.
  get canPlay() {
    return this.exists && (this.showing || this.#gate.unseenMs < UNPLAYABLE_AFTER_MS);
  }

  get showing() {
    return this.#player.showing || Boolean(this.#player.hasPicture && this.#player.frames.holdsSlide);
  }

  // How many were due since the player began, and how many of those this machine was too busy to show.
  get pictures() {
    const quality = document.hidden ? undefined : this.#player.element.getVideoPlaybackQuality?.();
    return quality ? { due: quality.totalVideoFrames, dropped: quality.droppedVideoFrames } : this.#player.pictures;
  }

  // How long after the viewer has played a picture it is on the screen.
  get bufferS() {
    return this.#player.bufferS;
  }

  get playsPast() {
    return this.#openPast !== null;
  }

  // The number of the last live segment that it has had, or -1.
  get liveId() {
    return this.#gate.newestId;
  }

  // How much video it has had beyond the picture on the screen.
  get unshownMs() {
    const ms = this.#newestPicture?.dts - this.#player.shownPts;
    return Number.isNaN(ms) ? this.#unshownMs : Math.max(0, ms);
  }

  // The picture's width and height.
  get size() {
    return this.#player.size;
  }

  // Call several times a second while video is arriving.
  steer() {
    if (this.#player.failed) this.use(new MsePlayer(this.#open, this.#audience));
    if (this.exists && !this.#rests) this.#player.steer();
    this.#showTracks(); // Before a still's player stops, and forgets which picture it shows.
    if (this.seeksStill && this.showing) this.#seekStill(false);
    if (this.showing || this.controls.paused || this.audioOnly || this.picturesStopped || document.hidden) this.#gate.unseenMs = 0;
    if (!this.#player.soundBlocked) this.#unblockedAt = performance.now();
    this.controls.soundBlocked = performance.now() - this.#unblockedAt > SOUND_START_MS;
    this.cues.advance();
    if (this.showing) this.#wakeLock.renew();
    this.#fitReserve();
  }

  // Keeps the last picture, and takes a new stream at the next steer().
  reopen() {
    this.#player.stop();
  }

  // Takes its streams from `open`, or with null from the viewer again. They pass no gate.
  // `moves` tells a paused player that its picture is of another place.
  playPast(open, moves = false) {
    this.#openPast = open;
    this.reopen();
    this.cues.noteSeek();
    if (this.controls.paused) this.#seekStill(open !== null && (moves || this.seeksStill));
  }

  // Goes on with another kind of player, by default the best for the viewer's stream.
  use(player = prefersWebCodecs() ? new CodecPlayer(this.#open, this.#audience) : new MsePlayer(this.#open, this.#audience)) {
    this.#player?.close();
    this.#player?.element.replaceWith(player.element);
    this.#player = player;
    player.onPause = (paused) => this.controls.set({ paused });
    this.#obey();
  }

  get #rests() {
    return this.controls.paused && !this.seeksStill;
  }

  #seekStill(seeks) {
    this.seeksStill = seeks;
    this.#obey();
  }

  // Media Source stops where one of its tracks has no data.
  #plays(rung) {
    return rung !== "audio" || Boolean(this.#player.playsAudioOnly);
  }

  #showTracks() {
    const { controls } = this;
    const program = this.#player.frames?.program;
    controls.lacksAudioCodec = Boolean(program?.lacksAudioCodec);
    if (program) controls.offer("language", languageOffers(program.languages), program.language);
    this.#captions.advance(this.#player.shownPts, this.audioOnly ? "off" : controls.captions);
    controls.offer("captions", captionOffers(this.#captions.channels), controls.captions);
  }

  // In steps, since each change moves the picture.
  #fitReserve() {
    const room = MOST_STEADY_DELAY_MS - this.#gate.delayMs;
    if (room >= this.#reserveMs && room < this.#reserveMs + RESERVE_STEP_MS) return;
    this.#reserveMs = Math.max(0, Math.min(room - RESERVE_STEP_MS / 2, STEADY_RESERVE_MS));
    this.#setReserve();
  }

  #setReserve() {
    this.#player.setReserve(this.controls.steady ? this.#reserveMs / 1000 : 0);
  }

  // Browsers allow sound only once the person has clicked something, so this sets the volume on every change.
  #obey() {
    const { paused, muted, volume } = this.controls;
    this.#audience.language = this.controls.language;
    this.#unshownMs = this.unshownMs;
    this.seeksStill &&= paused;
    if (this.#rests) this.#player.stop();
    this.#player.setVolume(muted || this.seeksStill ? 0 : volume);
    this.#setReserve();
  }
}
