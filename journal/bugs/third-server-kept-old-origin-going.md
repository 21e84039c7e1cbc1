# With three servers, a replaced origin went on publishing through the third

**How it showed.** The origin and one standby were cut off together. The other was elected, and both origins published. A winner could also lack what only a silent third had confirmed.

**Cause.** One confirmation was enough, from either partner, so no winner could fence the origin.

**Fix.** One rule for any number of servers: a segment waits for every partner that the record in etcd does not leave out. So a server that is not left out has everything, and stops the origin by standing.
One that is left out is unfit until it has all that another has, whom it hears. The winner's wait of 1.5 s is gone.

**Test.** `TwoDisks.AThirdServerThatHearsOfNoTakeover...`, `TwoDisks.AServerThatWasLeftOutWaits...`.

**Found by** an outside review. **Cost.** With three servers, the slower standby sets the pace, and the loss of either together with etcd stops the picture until *Go on air anyway*. Not measured.
