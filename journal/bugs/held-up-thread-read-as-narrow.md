# A page took its own held-up thread for a narrow line

**How it showed.** `product.page_ladder_firefox` failed 4 of 4 runs on a busy machine. On a line of 20 Mbit/s the stream stepped down, and the page often left the mesh for a minute.

**Cause.** The page read its stream one frame at a time, and a signature check takes three turns of its thread. In a trace of Firefox, the thread was never held for over 160 ms, yet clock frames were 280 ms late:
they waited behind the checks. That looked like a queue, and the pace of the checks like the line's rate. The edge's pacing of backlogs was suspected, but in that trace the backlog had long come.

**Fix.** Clock frames and sizes count as they are read. Signatures are checked side by side, up to 128 frames or 1 MB, and frames are passed on in their order.
`Downlink` also takes the lateness of the page's own timer off the queue. Hold-ups add up, to 1 s at most: with only the longest of the last half second, 2 of 6 runs still failed at a load of 160,
and a trace showed clock frames 400 ms late after three hold-ups of 140 ms.

**Not chosen.** Dropping the reading after a slow read. On a narrow line, TCP hands over a second of video at once after each loss, so a slow phone might never have had a reading.

**Test.** `Rungs.AThreadThatIsHeldUpAgainAndAgainIsNotTakenForANarrowDownlink`, and "signature checks that wait long" in `product.page_rungs`. Each fails without its half of the fix.

**Cost.** Where a browser slows a hidden tab's timers to one a second, or the thread is late for over a third of the time, a queue must be up to 1 s longer before it counts.
