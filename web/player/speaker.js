// Plays pieces of sound end to end, and bends them so that each is heard when the clock says.

import { stretch } from "./stretch.js";

const STRETCH_ABOVE_MS = 8; // Over half of stretch()'s largest step, so that it settles.
const RESYNC_ABOVE_MS = { late: 40, early: 120 }; // Waiting leaves a hole, so sound that is early is stretched for longer.
const FARTHEST_AHEAD_MS = 100; // Of a true output timestamp. One WebKit's runs at double speed.
const SLOW_DEVICE_S = 0.06; // Less latency than this goes unnoticed.

export class Speaker {
  #context = null;
  #gain = null;
  #pieces = null; // All that is scheduled passes this node.
  #volume = 1;
  #endsAt = 0; // Of what is scheduled, in samples of the context's time.

  // Browsers allow sound only once the person has clicked something. Safari may stay "interrupted" after a phone call.
  get blocked() {
    return ["suspended", "interrupted"].includes(this.#context?.state);
  }

  // An interrupted context may never resume, but a new one plays.
  unblock() {
    if (this.#context?.state === "interrupted") this.#open(this.#context.sampleRate);
    this.#context?.resume().catch(() => {}); // It was closed meanwhile.
  }

  set volume(volume) {
    this.#volume = volume;
    this.#gain?.gain.setTargetAtTime(volume, 0, 0.01);
  }

  // The soonest that anything can be heard, on the page's clock. Null while nothing can.
  get earliest() {
    return this.#running() ? this.#heardAt(this.#context.currentTime) : null;
  }

  // Whether the last piece ended before the next one came.
  get ranDry() {
    return this.#running() && this.#endsAt / this.#context.sampleRate < this.#context.currentTime;
  }

  play(channels, sampleRate, at) {
    if (this.#context?.sampleRate !== sampleRate) this.#open(sampleRate);
    if (!this.#running()) return;
    const late = this.#heardAt(this.#endsAt / sampleRate) - at;
    const ranDry = this.ranDry;
    if (ranDry ? at < this.earliest : late > RESYNC_ABOVE_MS.late) return;
    if (ranDry || late < -RESYNC_ABOVE_MS.early) this.#endsAt -= Math.round((late * sampleRate) / 1000);
    else if (Math.abs(late) > STRETCH_ABOVE_MS) channels = stretch(channels, sampleRate, late < 0);
    this.#append(channels, sampleRate);
  }

  // Drops what is scheduled.
  silence() {
    if (!this.#context) return;
    this.#pieces.disconnect();
    this.#beginSchedule();
  }

  close() {
    this.#context?.close();
  }

  // At the stream's own rate, since pieces that are resampled one by one click where they meet.
  #open(sampleRate) {
    this.close();
    if (navigator.audioSession) navigator.audioSession.type = "playback"; // Or an iPhone's silent mode mutes Web Audio.
    this.#context = new AudioContext({ sampleRate, latencyHint: "interactive" });
    this.#gain = new GainNode(this.#context, { gain: this.#volume });
    this.#gain.connect(this.#context.destination);
    this.#beginSchedule();
  }

  #beginSchedule() {
    this.#pieces = new GainNode(this.#context);
    this.#pieces.connect(this.#gain);
    this.#endsAt = 0;
  }

  #running() {
    return this.#context?.state === "running" && this.#context.getOutputTimestamp().performanceTime > 0;
  }

  // It includes the device's latency, which over Bluetooth is a fifth of a second. WebKit's timestamp leaves that out,
  // which shows in that it trails the context's own time by far less.
  #heardAt(contextS) {
    const { contextTime, performanceTime } = this.#context.getOutputTimestamp();
    const { currentTime, outputLatency = 0 } = this.#context;
    const omittedS = outputLatency > SLOW_DEVICE_S && currentTime - contextTime < outputLatency / 2 ? outputLatency : 0;
    const now = performance.now();
    return (performanceTime > now + FARTHEST_AHEAD_MS ? now : performanceTime) + (contextS - contextTime + omittedS) * 1000;
  }

  #append(channels, sampleRate) {
    const buffer = new AudioBuffer({ length: channels[0].length, numberOfChannels: channels.length, sampleRate });
    channels.forEach((wave, channel) => buffer.copyToChannel(wave, channel));
    const source = new AudioBufferSourceNode(this.#context, { buffer });
    source.connect(this.#pieces);
    source.start(this.#endsAt / sampleRate);
    this.#endsAt += buffer.length;
  }
}
