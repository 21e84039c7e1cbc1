# HLS with a ladder, and after a restart

All figures are single runs of real processes and Chromium's own HLS player, on a machine at a load near 100.

## A ladder

HLS was made from what a relay played, which is one rung. Now each rung's verified pieces are put in order and cut at the origin's marks, so the media playlists are the same text.
An empty version carries no mark. Sending a mark by itself would have changed the page's parser too, so such a rung takes the mark from another.

Languages need playlists of their own. A track's chunk is filtered from the rung's when it is first asked for. The audio-only rung was not used as their source, because silence is filled in by the pictures' timestamps.

With its downlink held to 1.36 Mbit/s for 14 s, Chromium switched three times: from picture 179 to 180, 419 to 420 and 809 to 810, each 33 ms apart, within one buffered range.
It waited once, for 0.95 s, after the line had narrowed and before it stepped down. Its audio output was not recorded.

## A lone origin's restart

| Design | Chromium stands still |
| --- | --- |
| Numbers from the clock, and a new playlist (the earlier measurement) | 5.1 s |
| The last mark in a file, and placeholders | 1.2 s |

The file is not synced, so a mark older than 30 s is ignored: after a power cut it could be behind what relays have listed.

A relay that returns after the new origin's first keyframe still sees a jump. It lists a placeholder for each missed number. The run above had none, so its gain is the file's alone, and placeholders have not been tried in a real player.
The first version filled every small jump. After a restart without the file, that left the relay's discontinuity number behind the origin's, so it now fills only where that number stays right.
