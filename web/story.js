// What a fan is told. The viewer's own reasons change by the second, and are in an engineer's words.

const PATIENCE_MS = 8000; // For every way in to be tried, before the page names a cause.
const UNKNOWN_EVENT_MS = 6000; // For which a tracker is reached, and ignores this event.
const HICCUP_MS = 2000; // A shorter break gets only a spinner.

const BROKEN = "the viewer could not be loaded, or has failed";
const BY_ITSELF = "It will play here by itself. There is no need to reload.";

// For each state: the badge, then the headline and the detail that cover the picture.
const WORDS = {
  live: () => ["Live"],
  rewound: () => ["Not live"],
  replay: () => ["Replay"],
  listening: ({ past = "live" }) => [...WORDS[past](), "Audio only"],
  paused: () => ["Paused"],
  joining: () => ["Joining", "Joining the stream"],
  buffering: () => ["Waiting"],
  skipping: () => ["Skipping", "Catching up"],
  upcoming: (_, { starts_at }) => ["Upcoming", `Starts in ${countdown(new Date(starts_at) - Date.now())}`, `${localTime(starts_at)}. ${BY_ITSELF}`],
  waiting: () => ["Waiting", "Waiting for the stream", BY_ITSELF],
  interrupted: () => ["Waiting", "We’ll be right back", `The stream is interrupted. ${BY_ITSELF}`],
  busy: () => ["Waiting", "Lots of people are watching", "You are waiting for a place. Keep this page open."],
  blocked: () => ["Waiting", "Your network is in the way", "It blocks the usual way in, and the other one is full. Try another network, or wait here for a place."],
  unreachable: () => ["Waiting", "Can’t reach the stream", "Check your connection. The event may also be off the air. This page keeps trying."],
  outdated: () => ["No event", "This link may be old", "The server doesn’t know this event. Ask the organizer for the current link. This page keeps trying."],
  version: () => ["Waiting", "This page is out of date", "The event’s servers have another version. This page reloads by itself."],
  refused: ({ reason }) => ["No entry", "You can’t watch with this link", sentence(reason)],
  ended: () => ["Ended", "The event has ended", "Thanks for watching."],
  elsewhere: () => ["Not here", "Watch this on the organizer’s site", "This event plays only in that site’s own player."],
  link: () => ["No event", "This link names no event", "It may have been cut short when it was copied. Ask for it again."],
  unsupported: () => ["Cannot join", "This browser can’t join", "Try a current Chrome, Edge or Firefox, with WebRTC allowed."],
  unplayable: () => ["No player", "This browser can’t play the video", "Try a current Chrome, Edge or Firefox."],
  broken: () => ["Stopped", "Something went wrong", "This page keeps trying. If that does not help, reload it."],
  offline: () => ["Offline", "mixcast is not running", "Start “mixcast watch” again, and this page picks up."],
};

const sentence = (text) => text.trim().replace(/^./, (letter) => letter.toUpperCase()).replace(/[^?.]$/, "$&.");
const localTime = (time) => new Date(time).toLocaleString([], { weekday: "long", month: "long", day: "numeric", hour: "numeric", minute: "2-digit" });

function countdown(ms) {
  const s = Math.ceil(ms / 1000);
  if (s >= 2 * 86_400) return `${Math.floor(s / 86_400)} days`;
  if (s >= 3600) return `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} min`;
  return `${Math.floor(s / 60)}:${String(s % 60).padStart(2, "0")}`;
}

export const wordsFor = (state, status, event) => WORDS[state](status, event);

export class Story {
  reason = ""; // The viewer's last, since it last played.
  restedAt = -Infinity; // When the page last took no video by its own choice. It then has to join again.
  #liveAt = null;
  #hasEnded = false; // The event whose past was last shown.
  #ignoredSince = null;

  // One of the states above. `status` is the viewer's, `event` is from event.js, and `now` counts from the page's start.
  stateAt(now, status, event, player) {
    if (status.state === "live") return this.#whileVideoComes(now, status, player);
    if (event.isOtherVersion) return "version";
    if (status.state === "ended" || this.#hasEnded) [this.#liveAt, this.reason, this.#hasEnded] = [null, "", false]; // What comes now is another event.
    if (status.state === "unsupported" && status.edgesAreFull) return "blocked";
    if (status.state === "broken") this.reason = BROKEN;
    if (!["broken", "joining", "retrying", "skipping", "paused"].includes(status.state)) return status.state;
    // "No neighbor answers" comes in turn with its own cause.
    if (status.state === "retrying" && !/no neighbor/.test(status.reason)) this.reason = status.reason;
    if (this.#liveAt === null) return this.#beforeVideo(now, status, event);
    if (now - this.#liveAt < HICCUP_MS || (now - this.restedAt < PATIENCE_MS && !event.interrupted)) return "buffering";
    return /waiting for a place/.test(this.reason) ? "busy" : "interrupted";
  }

  #whileVideoComes(now, status, { canPlay, showing, audioOnly, controls }) {
    if (!canPlay) return "unplayable";
    if (controls.paused || showing || audioOnly) [this.#liveAt, this.reason] = [now, ""];
    this.#hasEnded = Boolean(status.hasEnded);
    if (controls.paused) return "paused";
    if (audioOnly && controls.quality === "audio") return "listening";
    if (showing || (audioOnly && document.hidden)) return status.past ?? "live";
    return status.skipped_lately ? "skipping" : this.#liveAt === null ? "joining" : "buffering";
  }

  #beforeVideo(now, { connected, edgesAreFull }, event) {
    this.#ignoredSince = connected && /no tracker/.test(this.reason) ? (this.#ignoredSince ?? now) : null;
    if (new Date(event.starts_at) > Date.now()) return "upcoming";
    if (event.interrupted && this.reason) return "interrupted";
    if (now < PATIENCE_MS && (event.isUnknown || event.on_air)) return "joining";
    if (/not begun|no video yet/.test(this.reason)) return "waiting";
    if (now < PATIENCE_MS) return "joining";
    if (this.reason === BROKEN) return "broken";
    if (/upload|too many/.test(this.reason)) return "busy";
    if (!/no tracker/.test(this.reason)) return "waiting";
    if (connected && now - this.#ignoredSince > UNKNOWN_EVENT_MS) return "open" in event ? "waiting" : "outdated";
    return connected ? "joining" : edgesAreFull ? "blocked" : "unreachable";
  }
}
