// Looks for a site whose plain HLS can stand in while no verified way has video.

import { HlsPlayer } from "./player/hls_player.js";

const FIRST_AFTER_MS = 3000; // For the verified ways to be tried.
const PERIOD_MS = { least: 2000, most: 10_000, share: 0.2 }; // Between two tries: that share of the search so far.

export class HlsSearch {
  #channel;
  #ticket;
  /** @type {{since: number, sites: Map<string, {askAt: number, chunks?: string}>, found?: string} | null} */
  #search = null;

  /**
   * @param {string} channel
   * @param {string | null} ticket
   */
  constructor(channel, ticket) {
    this.#channel = channel;
    this.#ticket = ticket;
  }

  /**
   * Call several times a second, with no sites while there is no need. Returns a site once one will do.
   * With `mustGrow`, only a playlist that gets new chunks does: one that has stopped too holds what the page has shown.
   * @type {(now: number, sites: string[], mustGrow: boolean) => string | undefined}
   */
  review(now, sites, mustGrow) {
    this.#search = sites.length > 0 ? (this.#search ?? { since: now, sites: new Map() }) : null;
    const search = this.#search;
    if (!search) return undefined;
    for (const site of sites) {
      const last = search.sites.get(site) ?? { askAt: search.since + FIRST_AFTER_MS };
      if (now < last.askAt) continue;
      search.sites.set(site, { askAt: Infinity });
      this.#chunksAt(site).then((chunks) => {
        const periodMs = Math.min(Math.max(PERIOD_MS.least, PERIOD_MS.share * (now - search.since)), PERIOD_MS.most);
        search.sites.set(site, { askAt: now + periodMs, chunks });
        if (chunks && (!mustGrow || (last.chunks && chunks !== last.chunks))) search.found ??= site;
      });
    }
    return search.found;
  }

  /** @param {string} site What its playlist lists now, or the first of a master playlist's. */
  async #chunksAt(site) {
    let { url, text } = await HlsPlayer.find(site, this.#channel, this.#ticket);
    const variant = text?.match(/#EXT-X-STREAM-INF.*\s+(\S+)/)?.[1];
    if (variant) ({ url, text } = await HlsPlayer.read(variant, url));
    return url && text?.replace(/\?.*/g, ""); // A CDN may sign each address anew.
  }
}
