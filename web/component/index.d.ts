/** What the fan sees. */
export type PlayerState =
  | "live"
  // The past, during the event and after it.
  | "rewound"
  | "replay"
  // The fan has chosen the quality "audio".
  | "listening"
  | "paused"
  // These pass by themselves.
  | "joining"
  | "upcoming"
  | "waiting"
  | "buffering"
  | "skipping"
  | "interrupted"
  | "busy"
  | "blocked"
  | "unreachable"
  // The server does not know the link's event.
  | "outdated"
  // The event is carried for a site's own player.
  | "elsewhere"
  // The page is of another protocol version than the servers, and reloads itself.
  | "version"
  // The ticket is missing, bad or in use.
  | "refused"
  | "ended"
  // The link is damaged, or the browser cannot play.
  | "link"
  | "unsupported"
  | "unplayable"
  | "broken";

/** A section of SCTE-35. Heartbeats are left out. */
export interface Scte35Cue {
  type: "scte35";
  /** The whole splice_info_section, with its descriptors. */
  data: Uint8Array;
  /** The first three are a splice_insert. */
  command: "out" | "in" | "cancel" | "time_signal" | "other";
  /** Of a splice_insert. */
  eventId?: number;
  /** Of the break, in seconds. */
  duration?: number;
}

export interface Id3Frame {
  /** Such as "TXXX". */
  id: string;
  data: Uint8Array;
  /** Of a text frame. */
  text?: string;
  /** Of TXXX. */
  description?: string;
}

/** A tag of timed ID3. */
export interface Id3Cue {
  type: "id3";
  /** The whole tag. */
  data: Uint8Array;
  frames: Id3Frame[];
}

export type Cue = Scte35Cue | Id3Cue;

/** What this fan has got since the player loaded its link. Times are in seconds, and null means not measured. */
export interface PlayerStats {
  /** Until the first picture. */
  startTime: number | null;
  /** Of live video. Pauses and the past are in neither this nor the next. */
  playedTime: number;
  stalledTime: number;
  stalls: number;
  /** Behind live, now. */
  delay: number | null;
  rung: string;
  device: "computer" | "phone" | "tv";
  playedBytes: number | null;
  /** Received from the origin and the edges. */
  serverBytes: number | null;
  /** Received from other viewers and relays. */
  peerBytes: number | null;
}

export interface MixcastPlayerEventMap extends HTMLElementEventMap {
  statechange: Event;
  sourcechange: Event;
  /** `volume` or `muted` has changed. */
  volumechange: Event;
  /** `eventTitle` or `viewers` has changed. */
  infochange: Event;
  /** `quality`, `rung`, `language`, `captions` or one of their lists has changed. */
  trackchange: Event;
  /** The picture that a cue names is on the screen. */
  cue: CustomEvent<Cue>;
  /** `currentTime`, `seekableFrom` or `duration` has changed. */
  timeupdate: Event;
  /** `stats` is new, once a second. */
  stats: Event;
}

/** Changes take effect, and show in the properties, a moment later. */
export class MixcastPlayer extends HTMLElement {
  /** The "Link to share" that `mixcast broadcast` prints. */
  src: string;
  /** This fan's ticket, if the event needs one. Null removes it. */
  get ticket(): string;
  set ticket(ticket: string | null);
  /** The address of the site's own live HLS, which plays whenever mixcast cannot. Null removes it. */
  get fallback(): string;
  set fallback(url: string | null);
  /** The class of hls.js, to play the fallback with. By default `window.Hls`, and without that the browser's own player. */
  Hls?: unknown;
  /** What is on the screen. The fallback has no qualities, languages, captions, cues or times, and `stats` stay those of mixcast. */
  readonly source: "mixcast" | "fallback";
  /** Also true while the browser blocks sound until a click. */
  muted: boolean;
  /** From 0 to 1. */
  volume: number;
  /** One of `qualities`. It reads "auto" while the event lacks the one that was set. */
  quality: string;
  /** "auto" and the names of the event's rungs, highest first. Empty if it has one quality. */
  readonly qualities: string[];
  /** The name of the rung that plays, or "". */
  readonly rung: string;
  /** The audio track: one of `languages`. */
  language: string;
  /** Codes of ISO 639-2, such as "eng"; a second track in one language is "eng-2". Empty unless there are several. */
  readonly languages: string[];
  /** One of `captionChannels`. It reads "off" until the one that was set has carried text. */
  captions: string;
  /** "off", and those of "CC1" to "CC4" that have carried text. Empty before any has. */
  readonly captionChannels: string[];
  readonly paused: boolean;
  readonly state: PlayerState;
  readonly eventTitle: string;
  /** Null if the page's site does not count them. */
  readonly viewers: number | null;
  /** Null until the page has loaded. */
  readonly stats: PlayerStats | null;
  /** Whole seconds since the event began. Set it to seek, or to Infinity for live. All three are null until rewind is on offer, and a seek waits for that. */
  currentTime: number | null;
  readonly seekableFrom: number | null;
  /** The time of live, or of the event's end. */
  readonly duration: number | null;

  /** Resumes where it paused. Without rewind, it goes back to live. After the end it begins the replay, if there is one. */
  play(): void;
  pause(): void;

  addEventListener<Type extends keyof MixcastPlayerEventMap>(
    type: Type,
    listener: (this: MixcastPlayer, event: MixcastPlayerEventMap[Type]) => void,
    options?: boolean | AddEventListenerOptions,
  ): void;
  addEventListener(type: string, listener: EventListenerOrEventListenerObject, options?: boolean | AddEventListenerOptions): void;
}

declare global {
  interface HTMLElementTagNameMap {
    "mixcast-player": MixcastPlayer;
  }
}
