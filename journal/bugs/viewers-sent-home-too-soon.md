# Viewers were told that the event was over while a standby still had input

**How it showed.** The origin's input ended, and its standby could not take over, as without etcd. After 30 s the origin ended the event, and viewers left.

**Cause.** A limit on that wait.

**Fix, in part.** The limit is gone. The origin waits while a partner that answers has input, and says why. End still ends the event at once.

**No fix is possible for a standby that is paused or cut off from both the origin and etcd.** The origin sees just what it sees when the standby is dead, and then [the contract](../../docs/contract.md) demands
that the end of its input ends the event. Whatever time it waited, the standby could be away for longer. Nor can the end be taken back, since viewers have exited. The standby records the rest.

**Test.** `End.ViewersAreNotSentHome...`, and `KnownIssue.ViewersAreSentHome...`.

**Found by** an independent tester.

**Cost.** If the standby never becomes fit, viewers wait without a picture until its input ends, or the organizer acts.
