# Cues

SCTE-35 is sent seconds before its moment, and several times. A site wants it once, with its picture.

**In the page,** a cue waits until the picture with its timestamp is drawn. The player is steered ten times a second, which would be up to three pictures late.
A check at each refresh was still up to two pictures late (160 cues, on a busy machine). So the WebCodecs player checks as it draws, and only Media Source goes by refreshes.

**In HLS,** a date range needs a date.

| Option | Verdict |
| --- | --- |
| Date it when it arrives, from that chunk's birth | Not built. Births jitter against timestamps, so it would be off on the clock of the chunk that shows it, and relays that saw different repeats would disagree. |
| Date and list it with the chunk that shows its moment | Chosen. hls.js gets each within 2 ms of its picture. Players are three chunks behind, so they still see it coming. |

The cost is that a server which inserts advertisements gets no earlier notice than the chunk itself. Playlists without cues stay as they were, without dates.
