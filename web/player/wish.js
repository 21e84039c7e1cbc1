// What a player asks of a ladder, by its size and by whether anybody sees it.

const MOST_PIXEL_RATIO = 2; // More pixels cannot be told apart in video.
// Rungs are about 1.5 times apart in height. The next higher one is taken before a picture would be blown up by over a tenth.
const OVERSIZE = 1.35;
const RESIZE_MS = 2000; // A player that shrinks keeps its rung for this long.
const HIDDEN_MS = 5000; // A glance at another tab must not cost the picture on return.

/** @type {(screen: HTMLElement, size?: number[]) => number} The height of the largest rung that is of use. 0 if it has no size. */
export function maxHeightFor({ clientWidth, clientHeight }, [width, height] = [0, 0]) {
  const shown = Math.min(clientHeight, width ? (clientWidth * height) / width : Infinity);
  return Math.round(shown * Math.min(devicePixelRatio, MOST_PIXEL_RATIO) * OVERSIZE);
}

export class ScreenNeeds {
  maxHeight = 0;
  hidden = false;
  #largeAt = 0;
  #seenAt = 0;

  /** @type {(now: number, maxHeight: number, isSeen: boolean) => void} */
  note(now, maxHeight, isSeen) {
    if (maxHeight >= this.maxHeight || now - this.#largeAt > RESIZE_MS) [this.maxHeight, this.#largeAt] = [maxHeight, now];
    if (isSeen) this.#seenAt = now;
    this.hidden = now - this.#seenAt > HIDDEN_MS;
  }
}
