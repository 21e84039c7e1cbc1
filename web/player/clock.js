// When each moment of the stream reaches the eye and the ear. All times are in ms.
//
// The viewer has already absorbed the network's jitter, and hands over each frame at its own playback time,
// a little faster or slower as it adapts. So this clock only follows. It is one number, the offset:
//
//   time on the screen = timestamp + offset
//
// Each arriving frame tells the least offset at which it could still be presented: its need. The offset rises at
// once when recent needs exceed it, and otherwise glides to them plus a cushion and the slack, or the fan's reserve.

import { slackFor } from "./slack.js";

const WINDOW_MS = 2000;
const SAME_MOMENT_MS = 10;
const LATEST_MS = 150;
const MAX_JITTER_MS = 40; // Needs that have fallen by more are the viewer catching up, and are not waited for.
const JUMP_ABOVE_MS = 300;
const GLIDE = 0.15; // The viewer changes its pace by up to a tenth.
// A muxer may gather audio into batches. Each comes up to a picture late, and a tenth of its length later still while the
// viewer slows down. Without a cushion of this share of a batch, each would leave a hole.
const BATCH_CUSHION = 0.5;
const UNBATCHED_MS = 50;
// Sound needs more time than a picture. Up to 60 ms of lag go unnoticed (EBU R 37); a third is left for errors.
const SOUND_MAY_LAG_MS = 40;

// A picture that is a few ms late shows a refresh later, unnoticed. Sound that is late leaves a hole.
const PICTURES_COVERED = 0.75;

// What covers a share of one track's recent needs.
class Need {
  #share;
  #samples = [];
  value = -Infinity;

  constructor(share) {
    this.#share = share;
  }

  note(now, ms) {
    this.#samples = [...this.#samples.filter(({ at }) => now - at < WINDOW_MS), { at: now, ms }];
    const sorted = (span) => this.#samples.filter(({ at }) => now - at < span).map(({ ms }) => ms).sort((a, b) => a - b);
    const [all, latest] = [sorted(WINDOW_MS), sorted(LATEST_MS)];
    const usual = all[Math.ceil(this.#share * all.length) - 1];
    this.value = Math.max(latest[0], Math.min(usual, latest.at(-1) + MAX_JITTER_MS));
  }

  // The longest batch lately. Its frames come at once, so their needs differ by its length.
  get batchMs() {
    let [longest, first] = [0, this.#samples[0]];
    for (const sample of this.#samples) {
      if (sample.at - first.at > SAME_MOMENT_MS) first = sample;
      longest = Math.max(longest, first.ms - sample.ms);
    }
    return longest;
  }

  // A track that has fallen silent while the other goes on must not hold it back.
  forgetIfSilent(now) {
    if (now - this.#samples.at(-1)?.at > WINDOW_MS) [this.#samples, this.value] = [[], -Infinity];
  }
}

export class PlayoutClock {
  #picture = new Need(PICTURES_COVERED);
  #sound = new Need(1);
  #reserveMs;
  #batchMs = 0;
  #advancedAt = 0;
  offset = -Infinity;
  delayMs = 0; // As gate.js marks it on a segment.

  constructor(reserveMs) {
    this.#reserveMs = reserveMs;
  }

  // A new reserve is taken at once. One that a stall has used up comes back slowly.
  set reserveMs(ms) {
    this.offset += ms - this.#reserveMs;
    this.#reserveMs = ms;
  }

  get soundOffset() {
    return Math.max(this.offset, this.#sound.value);
  }

  notePicture(now, need) {
    this.#picture.note(now, need);
    this.#sound.forgetIfSilent(now);
  }

  noteSound(now, need) {
    this.#sound.note(now, need);
    this.#batchMs = Math.max(0, this.#sound.batchMs - UNBATCHED_MS);
    this.#picture.forgetIfSilent(now);
  }

  advance(now) {
    const elapsed = now - this.#advancedAt;
    this.#advancedAt = now;
    const need = Math.max(this.#picture.value, this.#sound.value - SOUND_MAY_LAG_MS);
    const cushionMs = BATCH_CUSHION * this.#batchMs;
    const excess = this.offset - need - Math.max(this.#reserveMs, cushionMs + slackFor(this.delayMs, this.#batchMs + cushionMs));
    if (!(this.offset >= need) || need === -Infinity) this.offset = need + cushionMs;
    else if (excess > JUMP_ABOVE_MS) this.offset -= excess;
    else this.offset -= Math.max(-GLIDE * elapsed, Math.min(excess, GLIDE * elapsed));
  }
}
