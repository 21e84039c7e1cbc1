# One ledger of events

## The problem

An event's identity and its End were kept four times: in the API's settings, in etcd's record, in heartbeats and in the archive. Only the first had the API's id, and each copy was inferred from the others by the order in which a process had seen things.
Three checks found over a dozen faults from this. An old End ended the next match, a paused standby reopened the last one, and matches with video got no `recording`.

## The options

| Option | Outcome |
| --- | --- |
| Mend each inference | Not tried again. Each earlier mend had added a flag, and the faults were in their combinations. |
| A marker for each take that names its event, and a new chunk format | Designed, not built. A take's marker and its records reach a partner separately, so a disk could have video without knowing whose it is. |
| The id inside each record's event identity | Chosen. Earlier identities are odd, so an even low byte marks the new kind. No format changes, and the id is copied with the video. It leaves 32 random bits of 63. |
| Replicate the facts with the archive's markers | Not built. A Begin must be confirmed by etcd anyway, so the ledger merges there, and heartbeats carry only its head. |
| A second service that replicates between events | Not built. The origin's loop simply goes on, which deleted the second tracker loop. |

## Wrong guesses

- A server that had missed an End and a Begin was first made to close its input and start afresh. That drops the running match's encoder, and FFmpeg's `tee` does not reconnect. It now changes events in place.
- A lone server first stored its order at once. After a crash the next start would have left that event without an end, so it stores the order only with the close.
- Keeping "100 closed events and the open one" made a merge depend on its order. The ledger keeps the 101 highest ids.
- `event.ended` moved to the ledger's thread, and raced with the settings' thread over the list of webhooks. Two product tests lost a server before a lock was added.

## Costs

- Partners speak protocol 6, and must be upgraded together. An earlier version's record in etcd has no tag, and counts as none.
- Each server reads one more key from etcd, four times a second.
- A server that passes into the next event in place cannot take over for 2 s, and then until a keyframe.
- End is 202 at a server that lacks the match, for as long as no partner supplies it.

## What is left

`mixcast origin` has no ids, so the older rules of `EndWatch` stay for it. The random failover simulator still runs one event.
