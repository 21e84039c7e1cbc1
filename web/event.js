// What the page's own site says about the event. Nothing that a fan reads comes from the link, which anyone can edit.

const LEAST_PERIOD_MS = 5000;
const PERIOD_A_VIEWER_MS = 50; // So the whole audience asks at most twenty times a second.
const UNCOUNTED_AUDIENCE = 1200; // For a web host's fixed copy, which has no count.

// Calls `onEvent` with each answer, until the event has ended. While the site is down, `tunnel` is "closed".
export async function followEvent(channel, onEvent) {
  const url = new URL(`${channel}/event.json`, location);
  for (let event = { viewers: 0 }; !event.ended; await pause(event)) {
    try {
      const answer = await fetch(url, { signal: AbortSignal.timeout?.(10_000) });
      if (answer.status === 404) return;
      event = await answer.json();
      event.poster &&= new URL(event.poster, url).href;
    } catch {
      event.tunnel = "closed";
    }
    onEvent(event);
  }
}

function pause({ viewers = UNCOUNTED_AUDIENCE }) {
  return new Promise((resolve) => setTimeout(resolve, Math.max(LEAST_PERIOD_MS, viewers * PERIOD_A_VIEWER_MS)));
}
