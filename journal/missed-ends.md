# Whose is the video of a primary that missed an End?

## The problem

A cut-off primary stores all input under its old event, and draws ordinals that its partner draws too. Of seven ways to send two matches to such a pair, [five went wrong](bugs/two-matches-merged-across-a-cut.md).

## The options

Only the chosen ones were built.

| Option | Outcome |
| --- | --- |
| Part runs of different API ids, and nothing else | The export is then refused, and End stays 202 for good. It does nothing for one run with two matches. |
| Ordinals from etcd, or odd and even ones for each server | A cut-off server has no etcd, and every pair's recordings would stop counting 1, 2, 3. |
| The writer begins a new run after each pause | It touches the path of every commit, and misses an encoder that never pauses. |
| Each reader applies the ledger's times | The index has no birth for most segments, and the ledger forgets after 100 events. |
| Treat the overrun as spooled input | The proof does not count missing segments in a spool. |
| **A marker that gives the rest of a run to a later event** | The part becomes an ordinary run, so the proof and the joiner are unchanged. No format of a chunk or of the wire changes. |
| **Look a `recording` up by the API's id** | The ordinal that End has confirmed stays valid. The unpublished match gets the number above a million that spooled matches have. |

The part does not simply begin at the End. The last match's encoder often runs on at the primary, and its tail would open the next match. It begins where the input resumed.

## Costs

- A match that only a cut-off primary has stored now has a `recording` above a million, also where its ordinal is free.
- `archive events` lists two events with one ordinal as `1-7f2c` and `1-7f2d`. Once the ledger has forgotten them, only those names work.
- After a cut, each process reads the overrun once, from the End to 2 minutes after the next Begin, or through all of an event that has no other video.
- An earlier version ignores the markers, and shows the matches as it did.

## What is left

If one encoder runs on at the primary through an End and a Begin, and the standby has the next match too, that match begins and ends as the standby has it.
