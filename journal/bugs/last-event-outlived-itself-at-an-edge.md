# A stream of the next event began with the last one's end

**Found by:** the check of the audience's servers, and the record check.

**How it showed:** Streams that were opened at an edge between Begin and the first picture got the last match's final seconds, and its signed end. A stream that was opened after the encoder had stopped got no end at all, and at `broadcast` stayed open and silent. A drained edge answered a rung's playlist with 403.

**Cause:** A server reset each part apart, and the stream's windows never: they expired only when newer video came. A cursor that waited for a keyframe passed over the end. Resetting HLS forgot that the event was open.

**Fix:** `PageSite::forget_event` drops streams, windows and HLS together. It runs when a beacon follows an end, when an open run follows one with tickets, and when an edge is drained. Windows and the CDN's shelves also expire by the clock. The bulletin has the event's id, by which an edge that has missed the End drops its HLS. A relay gets no bulletin, so it takes a missed End for a restart. The end counts as a keyframe, and streams are closed when there is no event.

**Test:** `relay.EventsAtAServer.*`, `relay.HttpStream.VideoExpiresThoughNoneFollowsIt` and `relay.HttpStream.AStreamThatWaitsForAKeyframeGetsTheEndAndIsClosed`.
