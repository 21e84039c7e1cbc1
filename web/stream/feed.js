// Hands played segments to the player, as a viewer does (player/segments.js): a stream begins with the last keyframe,
// and ends at a break.

import { uptime } from "../time.js";

/** @typedef {import("./rules.js").Played} Segment */

const MOST_REMEMBERED = 512;

export class Feed {
  /** @type {Segment[]} */
  #sinceKeyframe = [];
  /** @type {{controller: ReadableStreamDefaultController, hasBegun: boolean} | null} */
  #player = null;

  /** It ends the stream that was opened before. */
  open() {
    this.#endStream();
    /** @type {ReadableStreamDefaultController} */
    let own;
    return new ReadableStream({
      start: (controller) => {
        this.#player = { controller: (own = controller), hasBegun: false };
        for (const segment of this.#sinceKeyframe) this.#send(segment);
      },
      cancel: () => void (this.#player?.controller === own && (this.#player = null)),
    });
  }

  /** @param {Segment} segment */
  play(segment) {
    if (segment.media.length === 0 && !segment.keyframe) return; // In a ladder, it was another rung's picture.
    if (segment.keyframe || this.#sinceKeyframe.length === MOST_REMEMBERED) this.#sinceKeyframe = [];
    if (segment.keyframe || this.#sinceKeyframe.length > 0) this.#sinceKeyframe.push(segment);
    if (segment.keyframe || this.#player?.hasBegun) this.#send(segment);
  }

  /** What comes next does not follow what was played, so a decoder needs a keyframe. */
  break() {
    this.#sinceKeyframe = [];
    if (this.#player?.hasBegun) this.#endStream();
  }

  #endStream() {
    this.#player?.controller.close();
    this.#player = null;
  }

  /** @param {Segment} segment */
  #send({ id, bornAt, media, audioOnly, doubtMs }) {
    if (!this.#player) return;
    const now = uptime();
    this.#player.hasBegun = true;
    this.#player.controller.enqueue(Object.assign(media.subarray(), { id, audioOnly, sentMs: now, ageMs: now - bornAt + doubtMs }));
  }
}
