# Finds that are still open

Tests of the clients, of the operator's tools and of the fixes made these on real programs, at fb120078 or later. Each passed with its trigger left out. Causes were read, unless said, and no fix was tried.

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
