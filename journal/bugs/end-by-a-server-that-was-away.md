# A server that was out of touch ended the wrong thing

**How it showed.** In three ways. An origin that was cut off, and long replaced, stored an end when its feed stopped, and exported half the show with success. A standby that was away when the input ended
published the tail again, as a second event. And an End that was pressed on a cut-off standby ended the next event, when its line came back.

**Cause.** Only the organizer's End was fenced and written to etcd, and the record did not say which event it was of.

**Fix.** The end of the input takes the same way as End: it is stored only once etcd has taken it in the origin's own term, or every partner has heard of it. The record names its event's first term,
and a wish from before that term is void.

At first that stopped a paused standby whose own input went on, as a tester found. The record now tells the two kinds of end apart, and such a standby goes on, as the next event.

**Test.** `End.OfOneServersInputDoesNotStop...`, `End.OfItsInputEndsNothing...`, `End.OfTheInputIsNotRepeated...`, `End.ThatWasPressedOnACutOffStandby...`.

**Found by** an independent tester. **Cost.** A round trip at the end. An origin without partner and etcd waits a minute at the end of its input, and exits 1, unless it is ordered on.
