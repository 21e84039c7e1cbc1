# Lies to the ledger

**Problem.** Votes belonged to the id in a member's last request, which it could change at will. So one socket voted under thousands of ids:
honest roots failed their trial, boasters were vouched for, and every viewer broke promise 3. An id's account went to whoever stated first, so a thief
could have a joiner rationed to nothing. And one socket filled the ledger, after which a newcomer's word was not heard.

The rule that we took from it: **lies must do no more harm than having no ledger would.**

Figures are simulated unless marked, on 8-core VMs. The attack is that of `tests/stories/stuffer_test.cpp`, or an earlier form of it, with six
boasters. "Before" is c499c25.

## Roots

| 300 viewers; broken promises on seeds 1 and 2 | 1 site, 3,000 ids | 3,072 sites |
| --- | --- | --- |
| No ledger (statements dropped), with or without strangers | 9, 3 | 2 (seed 1) |
| Before | 330, 330 | |
| Votes kept with the member, and one for each site | 0, 0 | 330 (seed 1) |
| **... and a quarter of the median root's reach is always enough** | held | 0, 0 |

All 24 of the test's large runs hold: 300 and 1,000 viewers, seeds 1 to 3, 100,000 ids, from 1 and 16 sites, with one port each and with many.

A share of the audience can always be diluted, and the median cannot. But to the ledger, honest roots among a made-up crowd look the same as
accomplices who came first among a real one. We drew the line at 20 sites a root. So small events can still be stuffed, and about forty sites that come first keep their places.
A fixed bar with no median was not built: a few dozen sites would then be enough in an event of any size.

With **real processes**, 170,000 ids that each named 16 made-up hosts took `broadcast` from 23 to 209 MB before. Now it goes to 24 MB from one
socket, and to 34 MB from 1,000 ports at each of 16 addresses. A newcomer is still heard.

## Stolen ids and slander

| Option | Verdict |
| --- | --- |
| Prove ids to the tracker | Not built. It costs a key exchange for each join, and does nothing for a viewer that cannot reach the tracker. |
| No rations: an overdrawn viewer only loses priority | `takers` (300 viewers, 3 seeds) keeps its promises, but overhead is 54% against 28%, and the median start is 22% later. |
| **Rations only where the word is surely its own, and otherwise priority** | Kept. A glutton that keeps silent gets the row above. |

Being overdrawn no longer makes a supplier wary; a broken word does. That changed nothing on `takers`.
With 95% of a homes-like audience slandered, no promise broke. But p99 rose by 0 to 8% (300 viewers, 4 seeds), and by 13% in one run of 150.
The rationed repairs seem to be the cost. So slander is still a little worse than no ledger.

## The alarm

A tenth of the audience cries poison. The last column is the story in which real poison must stop once the alarm has spread.

| An alarm is taken up from | Overhead over honest, in points (200 viewers, 3 seeds) | Seeds of 24 with later poison |
| --- | --- | --- |
| A fifth of the neighbors (before) | 6 | 0 |
| A third, and at least 4, 5, 6 or 7 | 5 to 6 | 1 (not run with 7) |
| A fifth who met it themselves, or a majority; hearsay lapses in 20 s | 3 | 2 |
| The same with a third | 1.4 | 4 |
| **A majority** | 0.1 to 1.0; with 300 viewers after 150 s, 0.1 to 0.5 | 3 |

We guessed that a quorum of seven would be out of a tenth's reach. It was not: a few viewers meet that many liars, and pass the alarm on.
A tenth that lies looks just like a tenth that was poisoned, so no quorum serves both. The later poison was one to four segments in the whole audience.

## Trials that were saved for later

`FirstAtTheOrigin` once asked that attackers hold no place at the origin at 22 s, and had been loosened. It is restored. A trial ran only while its
host had a place, so squatters spent it in pieces, and impostors that had had no place began it whenever they liked.

| A site's trial (hosts known to give keep their own, as before) | Runs with an attacker in a place at 22 s |
| --- | --- |
| Runs only in a place (before) | 1 of 12 squatter runs |
| Runs on after the first place | 0 of 96 on seeds 1 to 48, but 10 of 400 on seeds 49 to 248, all impostors |
| The same, with a low ceiling until then | 5 of 96: it only puts the trial off |
| **Runs from the first link** | 0 of 496 on seeds 1 to 248 |

With 150 viewers and seeds from 8101, decode p99 moved by +0.2 ± 0.5% on `finals` (12 seeds), -2 ± 3% on `homes` (12) and 0 ± 2% on `hostile` (8), and
by -1.2 ± 0.5% in the sweep (48). Broken runs went from 4 to 3. Sweep seed 8107 breaks either way, and there viewers wait while there is room.
Not measured: a standby that links to the origin anew after minutes of giving nothing has no trial left when it is called.

## What it costs

`tools/scoreboard BEFORE AFTER`, with each change beside its standard error.

| Scenario, viewers, seeds | Runs broken | decode p99 | start p50 | start p99 |
| --- | --- | --- | --- | --- |
| `finals`, 300, 7101 to 7108 | 0 → 0 | +0.1 ± 0.5% | +1 ± 0.7% | +0.6 ± 1.5% |
| `homes`, 300, the same | 0 → 0 | +0.8 ± 0.6% | +0.2 ± 1.1% | +3 ± 6% |
| `hostile`, 300, the same | 0 → 0 | -2.6 ± 1.5% | +1.4 ± 1.2% | +2 ± 8% |
| `hostile`, 1,000, 1 to 3 | 0 → 0 | 0 ± 2% | +2.6 ± 1.6% | +6 ± 2% |
| `takers`, 1,000, 1 to 3 | 0 → 0 | +3 ± 3% | +4 ± 5% | +17 ± 15% |
| `takers`, 300, 7101 to 7104 | **0 → 1** | -5 ± 3% | -4 ± 2% | +6 ± 12% |
| The same, its first 45 s without churn, 7301 to 7340 | 4 → 3 | +1.6 ± 1.7% | -1.3 ± 1.4% | 0 ± 4% |
| The sweep, 7101 to 7180 | 2 → 2 | 0 ± 0.5% | 0 ± 0.7% | +3 ± 2% |

So `takers` breaks in about one small run of ten, before and after. The two that we read began in the event's first seconds.
On `finals`, `clean_share` fell by 1.6 ± 0.7 points with 300 viewers, and not with 1,000 (2 seeds). We found no cause.

**Tried and left out:** dropping the limit of two lanes for a neighbor that is not known to give, unless the host is wary. Start p99 fell by 13 to 17% on
`homes` (20 seeds) and by 6% on `finals` (12). `takers` broke on 3 seeds of 40 either way. But with 1,000 viewers it broke one viewer's promise on seed 2, and three seeds cannot tell that from chance.

## A second reader

The changed tests are as strict as before, or follow from the design. `Alarmists`, `kept_promises()` and `AccomplicesVouch...` ask as much or more, and
`AreBoundedAndClosed` needs 100 sites to reach the same bound. The two `Poll` tests pin the new quorum from both sides. `NobodyElseCanChangeWhomAViewerNames`
asserted the rule that thieves used; its successors assert that a thief costs the owner neither lanes nor votes. With ten of the new rules broken, ten new unit tests failed.
Later poison on 3 seeds of 24 is a real loss, and stays open.
