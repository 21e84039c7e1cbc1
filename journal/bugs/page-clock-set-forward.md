# A clock that was set forward stopped the stream, and broke rewind

**Found by** the check of the clients.

**How it showed.** Without UDP the page said "We’ll be right back" for good. In the mesh, the timeline read 10:15 in an event of 46 s, and a pause never ended.

**Cause.** `uptime()` cannot tell a step from a sleep, and two offsets from it could only rise. Reading the code showed two more faults. After a step the gate took repeated segments for a later event's. And `rewind.js` has a copy of the clock of its own, which had missed every sleep before it was loaded.

**Fix.** A connection ends when `uptime()` leaps. The gate and the splicer compare births without the leaps. Rewind's offset goes by `performance.now()`, and a leap fetches a head. Both copies of the clock share their state.

**Test.** `product.page_recovery`, `product.rewind_timeline`.
