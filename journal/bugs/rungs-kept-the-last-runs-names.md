# Video was served under an earlier run's names

**Found by:** the check of the audience's servers.

**How it showed:** After a restart with other rungs, seconds of `low` were served as `middle`. A relay that had missed an End listed that event's chunks for 6 s of the next.

**Cause:** A relay kept the old ladder until its next heartbeat. And a lone origin's next event went on with the last one's chunk numbers, or left the old playlist up until the new was long enough.

**Fix:** A ladder belongs to a run. A run's pieces wait for its names, which a relay asks for at once. After a jump in numbers they wait up to 2 s for a new beacon. Each event's chunk numbers jump, and requests for a playlist that may be left behind are held until the new one is ready. A refusal would have ended the players of a lone origin that restarts late.

**Test:** `relay.HlsChanges.ARunsPiecesWait…`, `…ARelayThatHasMissedAnEnd…`.
