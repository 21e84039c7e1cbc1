# A fan's own upload cost the page its place

**How it showed.** Upload was scarce, and one real Chromium shared a line of 1 Mbit/s with a buffer of 0.6 s. Its fan sent a file. The page lost its picture within 8 s, while viewers who share nothing played.

**The first guess was wrong.** The page had failed the origin's trial, and that was blamed. The traces of both ends showed that the trial failed 3.5 s after the first eviction, and as a result of it.

**Causes.**

1. A datagram that has queued for over 150 ms counts as silence, which is right for a supplier. The auction used the same test for receivers, and ranked a silent one below everybody. Bids of 25 to 70 were granted and evicted in the same millisecond.
2. Each new silence set the origin's reserve price of 55 for the lane, which then shut out the very viewer that had caused it.
3. After 2.8 s of that it was shed. A shed viewer bid 16 against a price of 31, so it could never displace those who share nothing.

**Fix.** A receiver that is late but still heard is *choked*, and counts as the least of those who share. A shed viewer that shares bids just enough to displace one that does not, and nobody else, so two cannot take turns.

**What failed.** The first fix also replaced the lane's reserve price by one for the silent place alone (`unlanded/reserve-for-each-place.patch`). It is simpler and held in Chromium, but it changes every failure of a root, which this fault does not need.
An early form of it kept a choked relay's margin, so that a throttled host cost a bid of 96 to displace: `hard/seed-516` at 1,800 ms froze 1.1% of the time in place of 0.7% (simulated, 12 shuffles).

**Tests.** `ChokedReceiver.*`, `Bidder.AJoinerThatWasShed…`.

**What is left.** A viewer whose own traffic leaves it less than one lane of upload bids as one that shares nothing, since for that time it does.
