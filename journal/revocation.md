# A revocation replaces the secrets during the run

## The problem

Every tracker, edge and relay with `--web` held one seed for the whole run. A revocation changed it only at the next run, since the key that signs passes stood in the beacon.
Until then a revoked edge could sign passes for anyone, itself included. Whoever read a separate tracker's path got the same seed, by answering the origin first with a key of their own.
Both were known from reading ([trusted-servers](bugs/trusted-servers.md)), and `Trust.*` showed them as expected failures.

The seed opens four things, not one: passes, the CDN fallback's folders, rewind's folders with the key between servers, and the MAC of seat claims.

## Options

None of the losers was built. Sizes are counted from the layouts.

| Option | For | Against |
| --- | --- | --- |
| A certified key for each edge and tracker, and a list of revoked keys at every viewer | Only the revoked edge's viewers need new passes. | It mends one of the four: the revoked edge still works out every folder, so the seed must be replaced anyway. The list (32 × 8 bytes) does not fit beside the beacon in the 512 bytes that an unproven joiner may get. A viewer verifies a certificate for each issuer that it meets. |
| A new run at each revocation | It exists. | Numbers jump, the archive sees a restart, and all passes are void at once. |
| New keys in a revised beacon | No certificate. | A neighbor that has not heard the revision cannot verify a joiner for a heartbeat, up to 20 s. |
| **Generations, certified by a key that only origins have** | All four change together. The beacon stays. No list reaches viewers. | The whole audience gets a new pass: one signature each, as every 45 s anyway. |

## How it works, and what was wrong on the way

- **No new timer ends the old passes.** A pass counts as issued no later than its key was replaced, and the existing staleness does the rest. That takes two to four minutes, and only runs while renewals are seen. A fixed grace would have dropped the audience if the trackers were down at a revocation.
- **The certificate was first to travel in each pass.** Its 108 bytes take a control datagram over 250 bytes, the size by which an observer tells coded packets. So it is a message of its own, sent only to a neighbor that could not verify a pass. Without a revocation nothing more is sent between viewers.
- **A generation was first to be named by the revoked names alone**, as the run's keys are. But a standby that had missed the revocation, or the removal of an expired name, would then bring back secrets that the edge knows. So a generation is named by its time too. An origin adopts the one on air only if its own names give the same key, and begins a new one otherwise. A failover between partners that agree changes nothing.
- **A certificate names the generation before**, or each revocation would give the passes of all earlier ones a new lease at joiners.

## Trackers

A tracker that is started with public facts cannot be told from whoever stands at its address. Demanding a credential would have stopped every documented setup of `origin` and `tracker` with tickets, and exempting private addresses would still have stopped most. So there are two rules.

- By default a key gets the secrets once it has been the only one to answer for 500 ms. A reader of the path cannot stop the tracker's own answers, so gets nothing while it runs. **Cost:** a separate tracker admits its first viewer 0.5 s later after its own start or the origin's.
- With `--tracker-credentials`, the key must be signed by a credential. It is the same as an edge's, so released ones work, and so does revoking by name. It cannot be automatic: an attacker would leave the credential out.

## A pool of edges

[edge-fleet.md](edge-fleet.md) has what was built from this plan.

Secrets go to names, and are replaced for all others, so nothing in a viewer depends on how many servers there are or what they are called. A pool needs two additions, both between edge and tracker:

1. A certificate may be signed by a pool's key, which the event's key certifies. A replica gets a fresh key and the name `POOL.ID`, and is refused if either name is revoked. Replicas must not hold the pool's secret, or a revoked one would name itself anew. Whatever starts them signs, and needs no event key.
2. An edge vouches for an X25519 key in its report, as a tracker does in its Status, and gets the secrets in the EdgeAnswer. It then needs no relay's ticket, which also ends the gap below.

## What remains

- A revoked edge whose ticket has another subject gets the new secrets, until that is revoked too.
- A pair of `mixcast origin` shares no revocations. The successor then has new secrets, and running trackers keep them from the edge, but a restarted tracker does not.
- A revoked edge keeps the key to which tickets are sealed, until the next run. It opens no video.

Not built, for the first: a tracker could remember which ticket's subject came from the address of a listed edge, and refuse it once that edge is revoked. It would forget that at a restart,
and would also refuse a replacement that was given the same ticket. Letting every edge show its credential in place of a ticket, as a pool's replicas do, would end the case for all who use it.
