# A new ticket resumed a paused replay

**Found by** the check of the component.

**How it showed.** A site renewed the ticket of a paused replay, and the video played.

**Cause.** A new ticket loads a new frame. That hears "ended" before it has the replay, and an end lifted every pause, so that the next event would play.

**Fix.** Only a page that has had video lifts its pause at an end.

**Test.** `product.embed`, "a new ticket leaves a paused replay where it is".
