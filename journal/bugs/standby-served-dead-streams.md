# A standby answered 200 and sent no video

**Found by:** the check of the audience's servers, the check of the clients, and the arena.

**How it showed:** After a handover the former primary's streams got only clocks, and its HLS stayed at the old playlist. A page without UDP stood for 2.6 s, or waited 28 s at a standby. An edge that had just restarted took pages that needed its past, and left out their frames.

**Cause:** The site took the event from the tracker, and asked nothing else before it accepted a stream.

**Fix:** An origin whose partner acts sends its streams on, names the partner, and refuses streams and playlists. It does not refuse merely for being no primary: while nobody acts, a page is best placed where it is. A resuming request is held for a second, since a page learns of a crash before the standby does. A server without video honours `from` if that very segment comes, so a handover loses nothing. For its first 5.5 s an edge sends on those whose `from` it lacks, if it knows of other edges.

**Test:** `relay.HttpStream.AStandbySendsViewersToItsPartnerAndResumesTheirsWhenItTakesOver`, `relay.HttpStream.AnEdgeThatHasJustJoinedSendsOnThoseWhoNeedThePast` and `relay.EventsAtAServer.AStandbyAndADrainedEdgeHaveNoPlaylist`.
