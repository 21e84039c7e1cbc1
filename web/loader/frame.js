// The hidden frame in which the event's own server runs the viewer (web/carry). It is loaded again until it speaks.

/**
 * @typedef {object} Wishes What the frame is told.
 * @property {boolean} isWanted Whether it is to take the video.
 * @property {"free" | "idle" | "busy"} [line] Unless it is free, the viewer's code comes in parts, while it is idle.
 * @property {boolean} shares Whether it may upload.
 * @property {number | null} rung
 * @property {"joining" | "live" | "buffering" | "paused"} playback For the organizer's reports.
 */

const SILENCE_MS = 10_000; // Then it holds the browser's error page, or has crashed.
// Browsers slow the timers of a frame that is out of sight.
const STYLE = "position: fixed; top: 0; left: 0; width: 1px; height: 1px; border: 0; opacity: 0; pointer-events: none";

/** @type {(link: string, ticket?: string) => string} The ticket goes after the "#", which a browser sends to no server. */
function addressOf(link, ticket) {
  const { hash, protocol } = new URL(link);
  if (!/^https?:$/.test(protocol) || !hash) throw new TypeError('mixcast: `link` must be the "Link to share" that `mixcast broadcast` prints');
  const [event, query] = hash.split("?");
  const options = new URLSearchParams(query);
  if (ticket) options.set("ticket", ticket);
  return new URL(`carry.html${event}?${options}`, link).href;
}

export class Frame {
  /** As the frame has it. */
  state = "joining";
  #element = Object.assign(document.createElement("iframe"), { inert: true, name: '{"mixcastStorage": {}}' });
  #origin;
  #onCargo;
  #heardAt = -Infinity;
  #hasSpoken = false;

  /** @type {(event: MessageEvent) => void} */
  #hear = ({ source, origin, data }) => {
    if (source !== this.#element.contentWindow || origin !== this.#origin) return;
    [this.#heardAt, this.#hasSpoken] = [performance.now(), true];
    this.state = data?.mixcastState ?? this.state;
    if (data?.mixcastCargo) this.#onCargo(data.mixcastCargo);
  };

  /**
   * @param {string} link
   * @param {string | undefined} ticket
   * @param {(cargo: import("./shelf.js").Cargo) => void} onCargo
   */
  constructor(link, ticket, onCargo) {
    this.#element.src = addressOf(link, ticket);
    this.#element.style.cssText = STYLE;
    this.#origin = new URL(link).origin;
    this.#onCargo = onCargo;
    addEventListener("message", this.#hear);
  }

  /** @param {Wishes} wishes Call several times a second. */
  steer(wishes) {
    const now = performance.now();
    if (document.hidden && this.#hasSpoken) this.#heardAt = now;
    if (now - this.#heardAt > SILENCE_MS) {
      [this.#heardAt, this.#hasSpoken, this.state] = [now + SILENCE_MS * Math.random(), false, "joining"];
      document.documentElement.append(this.#element); // A frame that is moved loads again.
    }
    if (this.#hasSpoken) this.#element.contentWindow?.postMessage({ mixcastWishes: wishes }, this.#origin);
  }

  close() {
    removeEventListener("message", this.#hear);
    this.#element.remove();
  }
}
