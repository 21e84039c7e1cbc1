# Fit servers, and terms with one holder

**Problem.** An outside audit ran 88 stories against [the standby](standby-origin.md). A server that held none of 1,150 segments was "ready" and got a
handover. One that reached only etcd deposed a healthy origin, and nobody had a picture for 25 s. After etcd was wiped, two servers held one term and used
about 1,000 numbers twice. The project's own tests saw none of it, since this logic owned its threads and sockets, and met only the faults that somebody
had scripted. [docs/standby.md](../docs/standby.md) has the rules that follow. Options without figures were only reasoned.

| What "caught up" means | |
| --- | --- |
| The link for copies is level | A standby that was frozen or cut off for some seconds could not take over, though its own input has every frame. This is now what a *handover* needs. |
| It has been level once since it started | It says nothing to a server that starts after its partner has died. |
| **Its disk and its input together reach the newest segment that anyone is known to have published** | The holder writes that to etcd, which outlasts it. |

Since the holder now writes twice a second, its writes are also its sign of life, and the lease went.

| Whose fault a silence is | |
| --- | --- |
| Always wait for the record to lapse | 2 s more at every takeover. |
| Ask for a tracker on another host | With `broadcast`, the only other tracker dies with the origin. |
| Count any datagram from outside | A standby that hears but cannot send would pass. |
| **A round trip to a viewer or a tracker that began during the silence** | The roots ask after 400 ms anyway, and echo the cookie 80 ms later. |

| One holder for a term, when etcd and a disk both forget | |
| --- | --- |
| Wait for a partner or the organizer | A first start looks just the same. |
| Draw the term at random, or from the clock | Only unlikely to collide, and 48-bit numbers have room for a million terms. |
| **Deal the terms out by rank, as Paxos does ballots** | The servers must agree on their addresses. They notice when they do not, and one yields. |

## What the simulator found

`mixcast-lab failover`, all simulated. In the order of discovery:

| Schedules | Broke | Causes in the system |
| --- | --- | --- |
| 1,000 | 30 | The mark was cleared on an offer that was up to a second old. A break right after an exact splice went unnoticed. So did an earlier term of which etcd had no segment yet. |
| 1,500 | 38 | Our own mending: an unfit server names a segment that it lacks, to show the hole, and the export took that segment to lie before it. A short tail was missed by births; it now goes by numbers too. |
| 12,000 | 10 | A third server copied a break without its mark. The export trusted the named segment again after a gap in the input. |
| 24,000 | 3 | A slow etcd elected a server whose disk had filled since. A deposed origin's tail has lower numbers than ours, and was overlooked. |
| 36,000 | 2 | A thawed tracker answered a question 8.5 s old, and so stepped the event clock. A thawed winner acted on a win long past. |
| 15,000 fresh (`--seed 100000 --count 15000`) | 0 | They had 91,000 terms and 9.2 million segments. |

The rest of those failures were the simulator's own, and were mended there; the faults that a seed draws were never changed. Its viewer neither retold its
beacon to the trackers nor needed one before it played. The export's checker demanded frames that a server could not know of: those published into its past
while it was cut off, and those that their publisher had lost.

Disks are swapped so often that 9% of all segments go with their only disk. Those are not owed, and a hole there is named only if etcd or a partner knew of it.

**Wrong guess.** We took a returning server with a whole disk to be the best to go on. But the input of the seconds in which nobody acted was only on the
unfit standby, and was lost. Now the one with more input gets 3 s to catch up, unpaced, and goes first.

## A second reader

Each checker that had been changed after a failure was run again in its old form (simulated).

| Old form | Outcome | Ruling |
| --- | --- | --- |
| An export owes every frame before its last | Broke 6 of 10,000. Five came just after an old backup was restored, which can bring back what every disk had lost. In one, a partner published into a break while cut off. | Wrong: only an export that always fails could pass. |
| The viewer plays without a beacon | Broke 1 of 1,000. | Wrong: no real one can. |
| An empty disk is behind from the first segment on | Held in 10,000. | Put back. |
| Long shows are exported every 2 s | Held. It was only slow. | Put back. |
| Ten minutes of stream are copied at 2,000 kbit/s in 15 s | They take 24 s. | Wrong. The new form fails if the handed-over numbers are not left. |

Seed 213688 began a term twice. The simulated server let a copy overwrite its key mark's term, which the real one does not; it now reads both in the same order.

Two of the audit's stories ask for too much. A viewer of `0e5c83c` has three fixed reasons and shows no text from the network, so nothing can tell it to upgrade.
And a segment whose only disk is destroyed before its copy leaves cannot stay listed. With that forced at six kills of real processes, 23 of 2,258 numbers were
lost, and both exports still had every frame once.

## What a second audit found

**An empty standby went on air as its whole partner restarted.** A starting server answered heartbeats before its member's first turn, with a blank state, which
read as "no server has it any more". It now says nothing until then. With the copy port blocked, real processes showed it at the second restart, and now in none of 120.
The simulator missed it because it sent only after that turn. In the real order 2 of 300 schedules broke, and 3 once fitness was also judged after a segment had gone with
its only disk. Our first form of that check blamed seed 301695 for lacking a past that no disk had; it now counts only what a disk holds.

**The 1 s that is allowed for copies in flight** also covered segments from before a server's own input, so it went on air 0.5 s short beside a whole partner. It now waits for
those while a running partner has them. Dropping the allowance altogether would end the show whenever an origin dies with a copy under way and the standby has just started.

**`mixcast origin` as a ready standby answered `/healthz` with 503,** since only `broadcast` looked at the standby's status. Now both do.

**Seed 7311046 cleared a mark 2 s early.** A successor whose input was 2 s late took its own births for proof that it had passed a dead origin's uncopied tail. The mark now stays
until its births are 8 s beyond that tail, which is as far as spliced inputs can be apart. Measuring the lag at the splice would clear it sooner, and is more to get wrong.

**Seed 303486** ([since mended](last-takeovers.md)), the one of 3,000 from 303000 that breaks the stricter fitness check. Every disk was empty. One server began to publish its old input, and the other
took over 0.14 s later without it. Nothing was lost. It probably could not have known yet, but that was not traced.

**A restarted origin passed over a partner that was still copying,** and 22 frames that only the partner had were never published. The head start was a fixed 3 s, needed a full second more input, and was not given by a server without any.
It now lasts until 3 s after the catch-up, at most the reserve's two minutes, and needs 0.2 s more. Simulated, 2,000 schedules from seed 310000 break no promise, before or after. The price is a longer pause.
