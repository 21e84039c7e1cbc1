# Lone shows after a missed takeover change their numbers, or are not missed

**Open.** An origin is killed, and its partner takes over and ends the show. The first server later runs alone before it has caught up, so in lower numbers than the rest of that show.

**How it showed,** on real processes:

1. It ran three shows that nobody ended, and the file of one was lost. `--event 4` succeeded with the fifth show.
2. After the same shows, the one with the takeover was pruned. The lone shows' numbers rose by one.
3. Both servers ran shows alone, and the one with the takeover was pruned. `--event 2` failed though it was whole.
4. It began a show alone, the pair went on with it, and the only file of the lone part was lost. `--event last` succeeded with the second half. Without the takeover that export fails, as it should.

**Cause.** In 1, `Chain::is_bridged` takes the takeover, which is hours older, for a run that went on after the lost show: it does not compare their times. 2 is the [false break](break-inside-an-ended-show.md), which counts once its bridge is pruned.
We have not traced 3. In 4 the pair names the highest number before it, which is the first show's end, so nothing names the lone part.
The first three came with the fixes for false breaks, or grew with them. The fourth is older.

**Tried.** No fix yet. The last change to these rules [broke other cases](true-breaks-were-not-counted.md), and there was no time to check another.

**Test.** `Straying.AnEarlierTakeover...`, `Straying.SeveralLoneShows...`, `Straying.LoneShowsOnBoth...` and `Straying.AShowThatBeganAlone...` are expected to fail.

**Found by** an independent tester.
