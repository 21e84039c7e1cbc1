# HLS served a taken seat, and refused holders

**Found by** the check of the edges, and the review of the code.

**How it showed.** While the holder played, a second viewer got every chunk at another edge, under a new `~NAME` for each playlist. A player that reloaded its ticket's URL got 403 for the chunks that had just been listed. After 20,000 visitors in an hour, an edge without players was "full".

**Cause.** HLS served all that was not refused yet, and a new name began the claim afresh. Each showing of a ticket ended the old folder. Idle sessions kept their places for an hour.

**Fix.** A request waits until the trackers have granted the seat, which costs a new player up to a quarter of a second. A refused session does not hold its seat here. The longest idle session gives way.
Giving the same holder the same folder was the first idea, but then any number of unaltered players behind one address could share a ticket. So a reload still gets a new folder, and the old ones keep only their chunks.
That first fix had the same hole, as the retest showed: five players that each reloaded the ticket's URL got every chunk. Limiting only the old folders still let three Chromium players through, since each fetches while its folder is the newest. So a chunk that another folder has served is rationed in all of them: enough for five fresh starts, and then one a minute.

**Test.** `HlsTickets.*` and `HlsSessions.*`.
