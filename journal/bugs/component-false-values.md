# The component's values were not true, and choices were forgotten

**Found by** the check of the screens.

**How it showed.** `quality` and `captions` named tracks that the event lacked, and the times were the last event's. An early `currentTime` was dropped, a new `ticket` lost a paused place, and `refused` came twice. A reload forgot mute and quality. By the code, a waiting cue outlasted its encoder.

**Cause.** Wishes were reported as facts, and nothing ended the times or the cues with their timeline. A refusal lapsed when a tracker was reached or an edge was named.

**Fix.** Wishes and facts are reported apart. A seek waits until rewind is on offer, which also carries the place over a new ticket. The times end with their event, and a cue when timestamps go back before it. A refusal stands until a server or a neighbor admits the page. The fan's own mute and quality are stored.

**Test.** `product.embed`, `product.page_memory`, `product.page_recovery`, `product.rewind_timeline`.
