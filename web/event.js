// What the page's own site says about the event. Nothing that a fan reads comes from the link, which anyone can edit.

const PROTOCOL = 8; // As kProtocolVersion.
const LEAST_PERIOD_MS = 5000;
const PERIOD_A_VIEWER_MS = 50; // So the whole audience asks one site at most twenty times a second.
const EDGES_PERIOD_MS = 30_000; // Edges grow with the audience, so with them no page has to wait longer.
const UNCOUNTED_AUDIENCE = 1200; // For a web host's fixed copy, which has no count.

// Calls `onEvent` with each answer, also after the end: the next event has the same link.
// While the site is down, `open` is false, and nobody says that the event has ended.
// In a large audience, or after a failure, the page asks one of the edges that the last answer named. Each edge names others, so the pages spread over all.
export async function followEvent(channel, onEvent) {
  let edge;
  for (let event = { viewers: 0 }; ; await pause(event)) {
    const url = new URL(`${channel}/event.json`, edge?.replace(/\/?$/, "/") ?? location);
    let asksEdge;
    try {
      const answer = await fetch(url, { signal: AbortSignal.timeout?.(10_000) });
      const news = answer.status === 404 && !edge ? {} : await answer.json();
      news.poster &&= new URL(news.poster, url).href;
      // The query names the picture, which need not be fetched again from each edge.
      if (news.poster?.includes("?") && event.poster?.endsWith(new URL(news.poster).search)) news.poster = event.poster;
      event = edge ? { ...event, on_air: false, ...news, edges: news.edges.length > 0 ? news.edges : event.edges } : news;
      // An edge may be the last of an older version.
      event.isOtherVersion = news.protocol > PROTOCOL || (!edge && news.protocol < PROTOCOL);
      asksEdge = event.viewers * PERIOD_A_VIEWER_MS > EDGES_PERIOD_MS;
    } catch {
      event = { ...event, open: false, ended: false, interrupted: false, on_air: false };
      asksEdge = !edge;
    }
    edge = asksEdge ? event.edges?.[Math.floor(Math.random() * event.edges.length)] : undefined;
    onEvent(event);
  }
}

function pause({ viewers, edges }) {
  const periodMs = Math.max(LEAST_PERIOD_MS, (viewers ?? UNCOUNTED_AUDIENCE) * PERIOD_A_VIEWER_MS);
  return new Promise((resolve) => setTimeout(resolve, viewers && edges?.length > 0 ? Math.min(periodMs, EDGES_PERIOD_MS) : periodMs));
}
