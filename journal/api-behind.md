# A server that is behind the API

**Problem.** A server of a pair that had been paused or dead answered from what it knew before. We reproduced each fault on real processes, with a real etcd and
numbered pictures. Each story ran once before and once after the change, on a busy machine.

| Story | Before | After |
| --- | --- | --- |
| A server starts within 0.5 s of its partner's End, six times | Begin got 202 five times, and `event.on_air` named the last event | Begin took 2.6 s, and every webhook had the right event |
| It is paused through an End and a Begin | The next event stayed `starting` until video came | `open` |
| It is paused through two events | The first event's `recording` became the second's, at both servers | Unchanged |
| It is paused through an End and a Begin, wakes without etcd, and gets the old End again | **The next match ended** | 503, and the match goes on |
| It missed a change of the key, and has its partner but no etcd | It admitted the old key, and reported it | It refuses that key, and answers 503 |
| The same without its partner | The same | It answers 503, but still admits the old key |

## Which encoders a change of the key spares

| Rule | Verdict |
| --- | --- |
| Those that connected before the change's time | The old rule. It compares two servers' clocks, and of two missed changes it knows only the last. |
| None | An organizer could not change a leaked key during a match. |
| Those whose key's version was the newest when they came | A server that is behind cannot tell. To ask etcd at each handshake would lose the input whenever etcd is down. |
| **Those whose server has read etcd since they came, and found their key** | Chosen. It orders two things on one host, however many changes were missed. |

The cost falls on an encoder that connects in the last 0.25 s before a change at the partner, or while its server has no etcd. It is dropped although it may have been in time.
The key is also checked again when the encoder gets its turn, which can be 2 s after its handshake.

## What the partner adds

Heartbeats carry the key's version and the event's id, in 8 bytes. A server that hears a higher version admits nobody, and one that hears a later event takes no End without etcd.
They do not carry the key, since heartbeats are not encrypted.

**Without etcd and the partner there is no fix.** The server sees the same whether the key has changed or not. If it refused encoders, it would lose input that cannot be replaced in the usual case, where the key has not changed.

## When a server takes the next event's id

The old rule waited for 5 s of video. Taking the id at once is wrong too: a server that has just woken may be about to store the last End, and would store it for the next event.
It now takes the id once its election has heard from etcd, or from the acting partner, later than the API heard of the End, and still goes on.

An event's `recording` used to merge by the highest value. Now etcd's value stands once a later event has begun.
