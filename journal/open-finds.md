# Finds that are still open

Tests of the clients, of the operator's tools and of the fixes made these on real programs, at fb120078 or later. Each passed with its trigger left out. Causes were read, unless said, and no fix was tried.

## Losses, repeats and false alarms

These are of 2a624885, with a real FFmpeg as the packager. In the first eight, End is 200 and the export exits 0. **b2691eab does the first four right, so the new HLS follower brought them.**
It stays, since the old one lost or repeated more, at every crash and behind a stale cache. They were found too late for a fix to pass CI.

| Trigger | Seen | Cause |
| --- | --- | --- |
| FFmpeg makes a sound check, and is started again in the same folder. The server starts late in the new run's first segment, and so sees the old playlist | As many segments as the old run had reach nobody: 16 to 24 s (4 of 4) | `TrackFollower::examine` believes the name of an entry whose content it never had, unless `is_young_`. `came_at` is the server's start, so the new playlist never fits into the silence. |
| Segments of 6 s. FFmpeg gets SIGINT 1.5 s into one, and End comes 2 s later | The last 45 pictures lack (3 of 3) | `Rhythm::next_look` sleeps for nearly a segment, and an End does not make the follower look once more. |
| Two variants with sound. The server is stopped after the top's segment is fetched and before the lower's | 2 s of sound twice (5 of 5) | After the restart `SoundChoice` has no `latest_`, so the lower's sound stands in for what is recorded. |
| A packager is killed, and one track of its next run opens with the same bytes, as a countdown or silence does | 10 s of that track lack (4 of 4) | Each track decides alone, and `may_be_a_rerun` needs an ENDLIST. |
| A stop or crash in the event's first second, and 5 s down | 4 to 6 s that are still listed lack (5 of 5) | `last_on_air` counts only published segments, so `run_event` closes the ledger. |
| The packager restarts during an outage of its web server or of mixcast | The old run's last 7 s, or the new one's first segment, lack unnamed (5 of 5) | The follower knows that it was blind, and says only "begun anew". `has_slid` takes 1 for a beginning. |
| A clean restart, with muxed MPEG-TS | Two frames of sound lack (5 of 5) | Probably sound under 50 ms before the first keyframe passes for priming. |
| TCP 7701 fails under 1 s before End, and the primary misses the last 0.8 s | 18 to 24 pictures that the standby has lack (3 of 3) | `watch_partners` waits 1 s, and then skips a partner that `wants_end`. |
| FFmpeg has `-start_number 5`, and the server has waited 12 s for it | A false loss, new (2 of 2) | `locate` takes a first number over 1 for a loss if it fits into the wait. |
| The packager numbers by the clock, and restarts while the server is down | A false loss (2 of 2). b2691eab lost 8 s in silence | `has_slid`. |
| A standby's disk fills 3 s into the event, and it is restarted. The primary has everything | End stays 202 and the export fails, new (7 of 7) | Not traced. |

The seeded packager missed these. It has one track, and begins in an empty folder.

## The rest

| Find | Seen | Cause |
| --- | --- | --- |
| An in-house edge stops hearing the internet, and its reports still go out | Native viewers have no video for good (5 of 5) | `Scout::leave_dry_edge` moves them to the backup, whose `send_inside` refers them straight back, since the trackers still list the box. Then they have no backup, and an idle link that has the stream keeps `Homing` from starving. |
| An event's only edge is cut off from the origin | Native viewers stand for 6 to 9 s, and for 22 s if the cut is one way (3 of 3) | `leave_dry_edge` needs a backup. The edge's `FeedWatch` knows after about 4 s, but ends only its HTTP streams. |
| Two in-house edges lose the internet together | 6 to 12 s without video (2 of 2) | `EdgeDirectory::neighbors_of` gives each only its twin, which says that the event stands still there too. |
| A page without UDP came by an in-house edge's URL, which stops, and there is no public edge | It never asks `broadcast` (2 of 2) | An edge's route and leave name only other edges. |
| Outsiders need an office's upload, and its uplink carries about one copy behind a buffer of 500 ms | Its desks play 63 to 94% (2 of 3; 100 ms held) | Not traced. b2691eab does it too. [The refusal of all outsiders](bugs/offices-fed-nobody.md) had hidden it. Desks probably measure their uplink on the LAN. |
| With a ladder, an office's line narrows | Every desk loses 4 to 13 s, and may lose 5 s more every 20 s (5 of 5) | Traced: each desk judges the shared line alone, and all try to climb after the same `kRestAfterStepDown`. |
| A page with a ticket has another address by HTTP than by UDP, and its mesh brings too little | After 80 s: "the ticket is in use" (3 of 3) | `Seat::admits_stream` takes a stream beside a `receiving` viewer elsewhere for a second person. But the page's own stream makes its viewer `receiving`. |
| A firewall limits UDP to a third of the stream | The page hangs up its good stream, and freezes for 5 to 15 s (4 of 10) | The viewer takes the limit for a full downlink, and `StreamBacking::is_stuck` then holds a new stream back. |
| Three edges behind an origin's line that narrows to 1.5 copies | Pages miss up to 90% | Not traced. It was so before the guard's change. |
| A standby is cut off over the End | Its report has 39 of 152 s, and `"complete": true` (2 of 2) | `Reports::is_witness` asks only whether the process ran. Totals should name their event. |
| Rewind in an office with an in-house edge | Each rewinder takes a copy through the line (2 of 2) | Only the live `Supply` knows the edge inside. |
| `broadcast --events PIPE` | The pipe is closed at an End, so its reader misses later events (2 of 2) | `run_origin` opens the log for each event. |
| `check` with an expired `--etcd-cert`, a certificate without a key, `--etcd-ca` with `http://`, or a password without a user | It passes | `check_standby` only loads the files. |

Leads: pages that linked while `browser_rtp` was off had no RTP 39 s after it was turned on (one run). A pair that was upgraded in mid-event, with one disk also wiped, kept answering End with 202.

Nobody has checked a record of HTTPS, ChaCha or tickets since the edge's new ciphers, or tried a rolling upgrade or the package's units.
