export interface MixcastOptions {
  /** The "Link to share" that `mixcast broadcast --carry` prints. */
  link: string;
  /** The player's element. Its buffer decides how long a segment may wait for the mesh. */
  video: HTMLMediaElement;
  /** This fan's ticket, if the event needs one. */
  ticket?: string;
  /** See the property. By default true. */
  sharing?: boolean;
  /** Seconds of buffer at which the CDN is asked, on top of twice the time that it has lately taken. By default 1.2. */
  reserve?: number;
}

/** In every state but "live", all segments come from the CDN. */
export type MixcastState =
  | "live"
  // Also while no server answers, or the event has no video.
  | "joining"
  // The player is paused, has made little use of the mesh, or needs its line for the CDN. That is tried again by itself.
  | "resting"
  // This fan is outside the organizer's `mesh_percent`.
  | "off"
  // The ticket is missing, bad or in use.
  | "refused"
  // The event was not started with `--carry`.
  | "uncarried"
  // The link is damaged.
  | "link"
  // The page is neither on HTTPS nor on localhost.
  | "insecure"
  | "closed";

export interface MixcastStats {
  /** What the player has had from the mesh, its servers included. */
  meshBytes: number;
  /** What it has had from the CDN, of video and audio segments. */
  cdnBytes: number;
  /** All bytes of segments that have come from the mesh, used or not. */
  receivedBytes: number;
}

/** One player's place in the mesh. */
export class Mixcast {
  constructor(options: MixcastOptions);
  /** For hls.js, as `fLoader` in its config. */
  readonly hlsLoader: (new (config: any) => any) | undefined;
  /** For Shaka Player, before `player.load()`. It registers a plug-in for http and https. */
  useInShaka(shaka: unknown, player: unknown): void;
  /** Whether this fan's upload may be used. Phones, tablets and metered connections upload nothing either way. */
  sharing: boolean;
  readonly state: MixcastState;
  readonly stats: MixcastStats;
  /** Leaves the mesh. The player goes on from the CDN. */
  close(): void;
}
