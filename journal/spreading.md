# Spreading browsers over the trackers

**The problem.** Every browser held a channel to every tracker, so a second tracker added no room. We guessed that one carried 45,000. Its allowance for STUN
ran out at about 17,000. But three things need one place that hears everybody: the census, the ledger, and a ticket's seat.

| Option | |
| --- | --- |
| Each tracker knows only its own browsers, and the origin sums the census | Each ledger sees one nth of what a viewer takes, so among seven trackers a taker could draw ten streams. A ticket works once at each. A joiner at a restarted tracker meets nobody who has the stream. |
| Two trackers for each browser | The same, less badly, and twice the channels and handshakes. It would save a joiner a second when one is down. |
| A mesh of its own for each tracker | The ledgers are right, but the origin's places are split, and a lost tracker is a lost mesh. |
| The tracker as a plain proxy to the others | Nothing else changes, but every tracker's answer crosses the channel: the messages that one tracker must seal do not fall. |
| The origin as the hub | It is the line that we can least spare, and it may be down. |
| **One tracker answers, and copies what it heard to the others** | Chosen. `Ledger` and `Census` are untouched. Each tracker still reads the whole audience's reports, as it does for native viewers. |

Only the last was built; the others were judged by arithmetic.

## One real tracker

`tracker_browsers_bench BROWSERS JOINS_PER_SECOND TRACKERS`, on a virtual machine with 8 EPYC cores that also ran the crowd. Steal was 0.5 to 13% unless it is given. The commits were cf5904f and c64d292.
A synthetic browser makes real handshakes and has a real `TrackerClient`. Its 2.5 STUN requests a second are from a trial with Chromium; its calls are an estimate.
The other trackers are stand-ins. There is no loss, and there are no tickets.

| Arguments | Admitted | First candidates, p50 / p99 / max, s | Main thread, joining / holding | MiB |
| --- | --- | --- | --- | --- |
| 15000 1500 1 | all, at 1,270 a second | 0.58 / 1.9 / 2.8 | 96 / 58% | 641 |
| 10000 1000 2, three runs | all | 0.57 / 0.57 to 0.68 / 1.0 | 82 / 46% | 441 |
| 20000 330 10, three runs | all | 0.57 / 0.9 to 3.1 / 24 | 96 / 64 to 83% | 1,030 |
| 28600 290 7, two runs | all | 0.57 / 0.65 and 2.8 / 19 | 94 / 72 to 91% | 1,379 |
| the same, with 19% steal | all but 29 | 0.59 / 25 / never | | 1,387 |
| 50000 1000 5, before the second and third fix below | 47,866 | 3.4 / never | 99% | 2,222 |

It sends up to 150 Mbit/s. Ten trackers are hardly idler than seven, since each keeps the whole ledger (a quarter of the thread) and sends more copies.
So this design ends not far above 200,000; beyond that the ledger would have to be split by account. In 5 s in which the thread or its machine stalled, up to
46% of STUN went unanswered. Why a few joiners then took 24 s was not traced.

What the benchmark found:
1. The caller picks DTLS's curve. With P-384, which that machine's OpenSSL put first, the thread was full at 270 joins a second. The crowd now offers what Chromium does.
2. All lookups of an address shared one allowance, kept in ordered maps. Now each member has its own, and channels are found by hash.
3. A hello that straddled two cookie epochs was challenged twice, and the caller ignored the second: at 80 ms that is one join in 200, which lost 4 s.

## Losing one

Simulated: `browsers-bench.toml` with three more trackers, of which one is killed at 40 s. Means over seeds 101 to 140. No run broke a promise.

| | `play_p50_ms` ± 7 | `start_p50_ms` ± 26 | Told to retry ± 1.3 |
| --- | --- | --- | --- |
| Every tracker (9add3ac) | 637 | 2,655 | 7.3% |
| and one is killed | 638 | 2,662 | 7.3% |
| One tracker | 639 | 2,712 | 9.2% |
| and one is killed | 638 | 2,760 | 10.8% |

`browsers.toml` breaks promises with either, on seeds 1 to 4: 31, 91, 77 and 108 times before, and 20, 96, 44 and 82 after. With four trackers it is 8, 29, 39, 51 and
4, 49, 32, 63, and killing one at 95 s changes those by one at most.

Twelve real Chromiums with churn and four trackers, of which one was killed and another paused for 15 s, kept every promise in three runs of three. The others counted 11 or 12 at each of four looks.

**What it costs.** A joiner who draws a dead tracker loses a second, for as long as it is dead. Its browsers play on, but cannot be called through a tracker
until their next heartbeat finds it gone, in up to 15 s. A tracker that comes back gets only newcomers.

**Wrong guesses.** We first closed a tracker's channel whenever it was idle, and forgot that a tracker which wakes from a pause reads old requests, and so claims browsers that have left it.

**A second reader** found two faults, each now with a test. A restarted tracker seated a ticket's second viewer, and its copies then unseated the holder everywhere.
And a browser that set out for a dead tracker kept asking both for ever. The changed tests are as strict as before. Without the secret's check, `follow` and `note_taken`, four tests fail.
`tracker_bench` took 78 MiB at 9add3ac and 91 with this design, whose roster entries hold two more addresses; the rest of the growth from 56 is older.
