// Every frame passes the page's thread, which a site's scripts or a busy machine hold up now and then. So the WebCodecs
// player stays some slack behind the frames that it has, and the loudspeaker plays on meanwhile (journal/held-up-thread.md).

export const MOST_SLACK_MS = 250;
// Slack is delay. A viewer that is this near to live gets none, and one that is this far behind has no room for any.
const DELAY_MS = { least: 250, most: 5000 };
const SHARE = 1 / 3;

/** @param {number} delayMs The age at which live video reaches the player. */
export const slackFor = (delayMs) => Math.max(0, Math.min(SHARE * (delayMs - DELAY_MS.least), MOST_SLACK_MS, DELAY_MS.most - delayMs));
