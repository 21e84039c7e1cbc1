# Each event proves itself whole

## The problem

The proof worked on the whole archive in the order of its numbers, which is not the order of time once a server has missed a term. So it decoded terms and
dates from numbers in 11 places, and the writer had a second set of rules for where events begin. Beside it stood an archive-wide mark, `incomplete`, which any
break in the input set until every partner had been heard. docs/spec/recording.md has the rules that replaced both.

## Options

All figures are simulated, with `mixcast-lab failover --harsh --count 5000 --seed 720000`. The first three rows had the editor from before origin/join.

| Proof | Schedules in which a vouched export lacks a published frame | Exports that succeed |
| --- | --- | --- |
| The chain and the mark | 3 | 96,092 |
| The chain alone | 198 | not counted |
| The chain, and no vouch while the disk lags | 3 | 112,823 |
| **A catalog by time, and notes for what is lacking** | 3 | 110,475 |

The third row was not enough, because an ended event needs no vouch. So what a server knows itself to lack is now a note (`seen`), and so is a time in which it
may have been replaced (`cutoff`). Unlike the mark, a note fails an export only where the stream has a gap or ends early, and only in its own event.

Editing each event apart would have been simpler still. It was dropped unbuilt: an overrun overlaps the next event, and a wrong clock splits one, and only the joiner sees either.

## The differences on those 5,000 schedules

34a37e05 broke a promise in 14, and the first version of the new proof in 16.

| Kind | Seeds | Cause |
| --- | --- | --- |
| Both: every disk of a segment is gone | 720675, 721463, 724717 | etcd is wiped too, so no trace is left. |
| Both: a moment twice, a frame lacking, or a guessed seam | 10 seeds | The joiner or the viewer, and not the proof. |
| Only the old | 723815 | A viewer played a moment twice. The proof has no part in that. Segments no longer wait for a mark, so the schedule took another course. |
| Only the new: a note came late | 721947, 723684 | A returning server stored its partner's notes before it noted what it lacked. It did not vouch, so a real export failed. `seen` now goes first. |
| Only the new: a false alarm | 721828 | A run that followed no segment passed for blind, though etcd had shown the term before it. Mended. |

Those schedules have no End, so `--ends` was added. On 5,000 of them the old proof let 193,552 exports succeed and the new one 217,288, 12% more. Neither let an ended event pass without a frame.
But the new one broke three schedules that the old one held:

- **4250:** a successor vouched beside an origin whose segments it had never seen. The vouch now needs all that any partner is known to have. That gives back a part of the gain.
- **1951:** a whole event lay between two writes to etcd. An end that its holder has not confirmed now leaves a `cutoff`.
- **1445** still breaks the checker, which asks for a hole even where nobody vouches.

## Wrong guesses

- "An answer from etcd settles a `cutoff`." Only if it shows that nobody else was elected. Ordinary seed 111 found that.
- "A server that is still reading its archive need note nothing." 14 of 400 harsh schedules refuted it.
- "A missing number beyond an end is another event's." In format 3 a later lone show's end can lie between. Running the retention tests on format 3 found two such losses.
- "One note for each lacking stretch is enough." A copy passes that note before the next is stored, so the next now goes to the disk first.
- "The catalog will save many lines." The chain, the mark and the events' counting had about 830, and the catalog, proof and converter have 950.

Fresh seeds also found a fault that both proofs had (92003312): a restored backup sealed a term that it had only prepared for, because it held copies of that term's segments.

## Fresh seeds

The aim of no wrong export is missed. All of this is simulated.

| Schedules | Broke a promise | How |
| --- | --- | --- |
| 20,000 from seed 91000000, before the last three fixes | 5 | A disk lacks a frame and has no note of it. 91001194, 91005916 and 91007372 held with the mark, and are traced below. |
| 5,000 harsh from seed 93000000, before the fixes below | 12 | Two exports succeed without frames whose disks are gone after etcd was wiped or rolled back, as at 34a37e05. Six have a moment twice, and three a guessed seam. In 93002970 a server takes over before it has caught up, which is not traced. |

With 101 GB of sparse chunks in 50 events, and 6,300 small files of spares, a real standby was ready 1.9 s after its start, against 1.5 s with an empty folder (two runs, warm cache, busy machine).

## Three gaps that the mark had covered

Two of 5,000 more ordinary schedules left a gap with no note, and held with the mark. The mark had doubted every break, so each case that `cutoff` missed was a regression.

| Cause | Found by | Rule |
| --- | --- | --- |
| A `cutoff` is named after etcd's last answer. If the partners met and parted again in one outage of etcd, the second note had the name of the settled first, and was void from the start. | 6641401, 91001194, 91005916, 91007372 | A new doubt takes the next millisecond that has no `met`. |
| While a server was down, its partner held a term and died, and etcd was rolled back to the first server's term. That server came back, sealed its own term and vouched. | 6642388 | A server that restarts inside an event, after over 1 s without etcd, doubts the time until its election. It need not if it has heard all partners, or is level with one that acts. |
| The same for a server that keeps running, cut off and without input: etcd is rolled back to the revision that it last saw. | Reasoning from the row above, and then a test | etcd's answer leaves the time without input in doubt. |

The wrong guess was that a rollback always shows. The price is a false alarm for such a gap until the partner is back, since a partner that died at once leaves the same evidence.
The first attempt doubted all gaps up to the event's end, and so failed exports for later breaks while etcd was answering. These two notes therefore name their last moment.

Of 2,900 fresh schedules from seed 97310000 (1,500 ordinary, 700 harsh and 700 with an End), none had a wrong success. Harsh 97310533 fails for a guessed seam, as it did before.

One case is not covered, and not reproduced: a break in the input that is under 0.6 s long, or over before etcd has been silent for 1 s, with such a rollback after it.

## What remains

Two histories leave the same evidence in each of these, so any rule is wrong for one of them.

| Open bug | The other history |
| --- | --- |
| An export succeeds without video whose only disk is gone, after a snapshot or with etcd wiped. | A crash at the snapshot's moment; a first start. |
| A successor's export fails while the old primary is dead, after late input or a gap. | That primary is cut off, and publishes with leave or by order. |
| The event after a cleared rehearsal fails, or the first in a new folder, or one after a blind takeover. | Disks were lost in the middle of this event. |
| A wrong clock doubles or splits an event. | The same video was shown twice. |
| An export succeeds without input that only a cut-off standby holds. | The standby died. Its missing seal is now named. |

One has a fix that is not built. A server that missed a term, and runs alone 27 h 47 min later, uses that term's numbers. Only numbers that give each run a range of its own
mend that, and they change the wire. Until then an export fails where the two shows meet. Choosing a run's first number also still compares numbers with the clock.
