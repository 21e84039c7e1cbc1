// What the page's own site says about the event. Nothing that a fan reads comes from the link, which anyone can edit.

const LEAST_PERIOD_MS = 5000;
const PERIOD_A_VIEWER_MS = 50; // So the whole audience asks at most twenty times a second.
const UNCOUNTED_AUDIENCE = 1200; // For a web host's fixed copy, which has no count.

// Calls `onEvent` with each answer, also after the end: the next event has the same link.
// While the site is down, `open` is false, and nobody says that the event has ended.
export async function followEvent(channel, onEvent) {
  const url = new URL(`${channel}/event.json`, location);
  for (let event = { viewers: 0 }; ; await pause(event)) {
    try {
      const answer = await fetch(url, { signal: AbortSignal.timeout?.(10_000) });
      event = answer.status === 404 ? {} : await answer.json();
      event.poster &&= new URL(event.poster, url).href;
    } catch {
      event = { ...event, open: false, ended: false, interrupted: false };
    }
    onEvent(event);
  }
}

function pause({ viewers = UNCOUNTED_AUDIENCE }) {
  return new Promise((resolve) => setTimeout(resolve, Math.max(LEAST_PERIOD_MS, viewers * PERIOD_A_VIEWER_MS)));
}
