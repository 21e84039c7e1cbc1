# An HLS input whose tracks, CDN or server fail

**Problem.** A check from outside found several ways in which `--input URL` lost or repeated video with an export that succeeded. Also, one dead track stalled every viewer for 10 s, and a track that came later than that was recorded out of step.

## A silent track

A dead track and a late one look the same until the late one comes.

| Option | Fault |
| --- | --- |
| Wait 10 s for every track (before) | Everybody stalls for one rung. |
| Go on, and drop what comes late | A CDN's hiccup of 3 s would lose video that used to be recorded. |
| Never wait | Audio that is always a segment late would never be usable. |
| **Wait for a track that delivers at its pace, not for a silent one, and let the export place late frames** | The archive is out of order around such a silence. |

With one of three tracks silent for 13 s, a viewer of another rung waited at most 0.24 s between two segments (six runs, real processes). Its viewers have to change rung, as for any rung without video.

The first version passed without an ad, and failed all three cases across one: the export took the late track's jump for a new break, and a show of 22 s ran for 33 s.
A late track now tries the shifts of the breaks that the others have passed, and takes the one that goes on from its own end. That holds only for a packager's tracks.
For encoders it would be wrong: a track that one of them lacks would match the wrong restart, since all begin at the same timestamp.

## The other faults

| Fault | Cause | Rule |
| --- | --- | --- |
| 8 s were recorded twice | A playlist that stayed behind for a target duration counted as a restart. Numbers and names cannot tell the two apart. | After a playlist has gone back, segments with a name and bytes that it has had are left out. A packager that begins anew after its end may repeat a file. |
| An outage of 10 s lost five segments that were still listed | Each was given up after 6 s. | One is given up only while a later one can be fetched. |
| A lost segment was only logged | | It is marked like all lost input. A number that was never seen is not: a restart can skip any amount. |
| A crash lost up to a whole segment | Frames were paced before the input log. | They are logged once their order is settled, and the spool paces them, as it does for SRT. That costs eight syncs a second. |
| Tracks began a segment apart, and the top rung had a hole of 6 s | The server started between the writes of two playlists. | All begin after the highest number that every playlist has. |
| About one End in ten would have failed the export | It came between two variants' segments. | A packager's rung may end up to 10 s before another, with a warning. |
| With `--carry`, End stayed 202 after any failover | Each server spreads a segment over other pictures, so no seam can be proved. | A carried ladder has its own label, and its seams are not judged. Missing published segments still are. |
| Lower variants were encoded anew at each failover | Any label in the tables was taken for `--transcode`. | A packager's ladder has a label of its own. |

[The ledger](hls-ledger.md) has since replaced the rules for restarts and unseen numbers.

**Tests.** `product.hls_late_track`, `product.hls_faults`, `HlsInterleaver.*`.
