# The page's words and controls were wrong around a break

**Found by** the check of the screens.

**How it showed.** A page without WebRTC blamed the browser for a dead server. A rewound page had only a spinner through an outage. A replay that ended after the next event had begun said "interrupted". In a break, the timeline was hidden.

**Cause.** Any refusal counted against the browser. The past always reported that video came, and counted as this event's video. The controls went with the picture.

**Fix.** The browser is blamed only if a server answers and has no stream. A past that has run out names the cause, and an ended event's past leaves no trace in the story. The controls stay in a break while rewind is on offer.

**Test.** `product.rewind_timeline`, `product.page_end`, `product.page_memory`.
