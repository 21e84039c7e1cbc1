# Three wrong answers between two events

**A playlist said "ended" while the next event was open.** A server forgot the last event only at the next one's beacon. There is none while etcd is down, so edges said so for 30 s.
A former primary that waited 10 s for a restarted partner said so too. Both knew the next event's id, from the API. Now that id makes the playlists 503, and the chunks stay.
Test: `EventsAtAServer.APlaylistDoesNotSayEndedOnceTheNextEventIsOpen`.
An edge that is cut off after the End cannot learn of the next event, so it stops saying "ended" when no tracker has answered for 4 s and its players have had time to reload. Test: `product.edge_end`.

Seven more such reports of the outside check were its own mistake. The request came in the event, waited for three chunks, and was answered after the End. The check judged the answer by the request's time.

**An HTTP stream began with a keyframe that was 5 s old.** It was opened while its edge had no video, and took the first keyframe of the backlog that came then.
A joiner now passes over keyframes that were too old at its request. Test: `HttpStream.NorDoesItStartWithAnOldKeyframe…`.

**A lone server that was cut off between two events was healthy.** The new event had had no audience that could fall silent, one request for `event.json` counted as being reached, and lost edges were only a warning.
A server that has lost every edge and feeds nobody now answers 503. Test: `Judging.AServerThatHasLostEveryEdge…`.
