# A server that was catching up signed an empty rewind head

**Found by** the check of the clients' record.

**How it showed.** A server came back with an empty disk in match 2. For 8 s and more, while it copied match 1, its `past/head` was 200 and said that no event had begun.

**Cause.** The source refused to answer before it had caught up only if its own disk had an event under way. With no event, or with one that was over, it asked nobody.

**Fix.** The horizon says whether the archive may lack an event: from the start until etcd or a partner has answered, and while a standby is incomplete. No empty head is signed then.

**Wrong guess.** To refuse while the horizon's published number is beyond the disk. It never is: it is 0 until the server has caught up, and also before the first event.

**Cost.** Between matches, such a standby answers 503 where the empty head would have been right.

**Test.** `past.PastOfAPair.OnlyAServerThatHasCaughtUpSaysThatNoEventHasBegun`, `standby.HorizonOfAPair.IsUnknownAtARestartedServerUntilThatHasCaughtUp`.
