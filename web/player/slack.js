// Every frame passes the page's thread, which a site's scripts or a busy machine hold up now and then. So a player stays
// some slack behind the frames that it has, and the loudspeaker plays on meanwhile (journal/held-up-thread.md).

export const MOST_SLACK_MS = 250;
// Slack is delay. Video that is this near to live gets none, and video that is this far behind has no room for any.
const DELAY_MS = { least: 250, most: 5000 };
const SHARE = 1 / 3;

/**
 * @param {number | undefined} delayMs The age at which video reaches the player. The past has none.
 * @param {number} heldMs For how long the player holds it in any case.
 */
export function slackFor(delayMs, heldMs) {
  if (delayMs === undefined) return MOST_SLACK_MS;
  return Math.max(0, Math.min(SHARE * (delayMs + heldMs - DELAY_MS.least), MOST_SLACK_MS, DELAY_MS.most - delayMs - heldMs));
}
