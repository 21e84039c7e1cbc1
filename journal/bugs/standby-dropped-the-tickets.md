# A standby without `--tickets` opened the event to all

**How it showed.** One server had `--tickets`, and the other not. Both said that they were ready, and after a takeover anybody could watch.

**Cause.** Each origin's beacon says whether tickets are needed, and partners never compared that.

**Fix.** Heartbeats say which tickets a server asks for, and etcd's record whether the holder does. A standby that differs from the acting origin is not ready, and both control rooms say why.
One without tickets takes over only by `--force` while a partner has them, or while the record says so of an event that has not ended and a partner has not been heard.
So to open an event, start all its servers again without the flag. One with other tickets still fills a vacancy, which lets nobody in unasked.

**Test.** `Electing.AStandbyWithoutTickets...`, `Electing.AStandbyWithOtherTickets...`, and `product.standby_health`: "a server that would drop the event's tickets is not ready to take over".

**Found by** an independent tester. **Cost.** With that mistake, the show stops at a takeover until the organizer acts. Its input is kept.
