# An API whose orders can be repeated

**Problem.** A title, a stream key or an edge could be changed only by a restart, an edge exited at each End, and nothing told a script of trouble.
The control room's `POST end` ended whatever was on, so a retry that came late would have ended the next match. [docs/api.md](../docs/api.md) has the result and its times.

## Repeats

| Option | Verdict |
| --- | --- |
| An `Idempotency-Key` header | It needs a table of answers that partners share, and a script that leaves it out is unsafe. |
| Event names that the script chooses | Safe only while every past name is kept, and the event that a start begins has none. |
| **Each order names the event, term or connection that it is for** | Chosen. It needs no table. |

The term is compared in the origin's loop, not in the HTTP handler. The status is up to 1 s old, so a handover that is repeated at the other server would otherwise hand back.

The API's id is a counter of its own. The archive's ordinal is drawn only with the first video, so an empty event and the next would share it.

## Where settings live

| Option | Verdict |
| --- | --- |
| Notes in the archive, by the partners' copier | Partners do not talk between events, which is when titles change. |
| Each server's disk, merged later | A confirmed change would be lost with its server. |
| **etcd by compare-and-swap, and a copy on each disk** | Chosen. Without etcd a change gets 503. A wiped etcd is filled from the higher revision. |

The poster has an entry of its own. With it inside, a score in the title that changes each second would add about 1 GB an hour to etcd's history (computed), and a full etcd stops the election.

An End is confirmed by the archive's end note, and the order itself is not stored. A stored order would be replayed after a restart, when the partner may be in the next event.
So if all servers restart before an End is confirmed, the event keeps its id.

## How edges learn of it

Edges could fetch from the origin's web server, but that may be behind a proxy that they do not know. The origin's signed claim to the trackers has no room for a poster.
So the tracker of `broadcast` answers each edge's report with a bulletin, and sends documents in pieces. Edges trust that tracker already.
The new fields take no bytes when absent, so simulated packets are unchanged.

A drained edge does not exit, since its unit would start it again a second later. Drain and End lead to one idle state, from which the feeder and the shards start afresh.

## Wrong guesses

- End first answered when the origin's loop had returned: three Ends and a Begin took 23 s, since that loop serves viewers for their playback delay. The archive can be exported as soon as the end is stored, so End answers then (0.3 s), and only an immediate Begin waits.
- That let a standby begin the next event 3.5 s before the primary had left the last. A new viewer asked the primary's tracker, was told "ended", and exited (`product.next_event`). A standby now waits as long as the primary.
- A page asked for `event.json` every 50 ms times the audience, which is 14 hours for a million. It would have seen neither a new title nor the next match.
- An edge's HTTP streams ended only because its process did. The idle edge has to end them (`product.edge` hung).
- At first an ended server followed the shared counter, whoever had raised it. A standby that merely came back after an End then reopened the primary, and ended the replay. Now only an order is followed.
- "The encoder stays on" was wrong for a standby that was away during a change of the key. It admitted the old key before it had read etcd (3 of 4 tries), and published that encoder after a failover.
  A key then carried the time of its change, which [a rule without clocks](api-behind.md) has replaced. Refusing all encoders until etcd answers would lose the input whenever etcd is down.

## When an ended server follows its partner

A server that restarts after an End begins the next event. Its partner had three rules in turn.

| The partner follows | Result |
| --- | --- |
| Any later event | A mere restart ended the replay, and took the ended server out of "ended" (2 of 6 random days). |
| Only an event that the API began | The next match ran without a standby, and edges offered the last match's past (2 of 2). |
| An event that the API began, or that is on air | Kept. `product.api_standby` tests both ways. |

## How long the calls took

Medians, with the worst in brackets, from `tests/product/run build bench/api_timing.mjs`: real processes on loopback, on three cores of a 32-core VM at a load of about 80.
Times under 0.1 s are of 100 calls, but those of a drop and a drain are of five or ten, as are the longer times.

| | One server | A pair |
| --- | --- | --- |
| A GET, or dropping an encoder | 1 to 9 ms (46) | 1 to 8 ms (33) |
| Changing the page, the key, an edge or a webhook | 8 to 14 ms (115) | 15 to 20 ms (56) |
| Setting a poster of 300 kB | 17 ms (57) | 64 ms (132) |
| End | 0.3 s (0.4) | 0.6 s (0.7) |
| Begin | 0.4 s | 0.4 s |
| Begin just after an End, which first leaves viewers their playback delay | 6.0 s | 3.6 s with `--delay-ms 3000` |
| Handover | | 0.8 s (0.9) |
| Until an edge has the title; the poster | 1.5 s (1.7); 3.5 s (4.2) | 1.4 s (1.5); 3.3 s (3.4) |
| Until a drained edge is idle; is back | 2.3 s (2.4); 2.2 s (2.2) | 2.4 s (2.5); 2.1 s (2.2) |
