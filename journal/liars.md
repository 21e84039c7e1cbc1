# Liars and boasters

Vouching has since moved to the trackers, and what is "not solved" here is taken up in [takers.md](takers.md).

**Problem.** Places go to the highest bids, and orders to the best offers. Both are only claims. With 8% boasters or
gluttons the mesh did not get slower: it stopped. They took every place at the origin within seconds.

All figures are simulated, delay 1,500 ms, seed 1, one run each: 400 viewers for 60 s, arriving over 10 s, 15% replaced.
"Before" and "after" are 7de8e99's parent and 7de8e99, both as they were before a rebase on later tuning.

| Hostile share | Before: p99, on time | After: p99, on time | Promises after |
| --- | --- | --- | --- |
| 8% free riders | 416 ms, 100.00% | 419 ms, 100.00% | held |
| 8% liars | 530 ms, 100.00% | 481 ms, 100.00% | held |
| 8% advert forgers | 477 ms, 100.00% | not run again | held before |
| 8% false witnesses | 552 ms, 100.00% | not run again | held before |
| 2% boasters | not run | 705 ms, 100.00% | held |
| 8% boasters | 6,000 ms, 4.7% | 1,547 ms, 99.29% | **smooth broke for 52** |
| 1% gluttons | not run | 551 ms, 100.00% | held |
| 8% gluttons | 6,000 ms, 2.3% | 6,000 ms, 18.6% | **broke** |

The 8% rows under "after" still let each of a host's lesser bids count for 40.

Cost without an attack, `finals.toml`, seeds 1 to 3, with the defences against poison: p99 355, 366 and 401 ms at
d1d1317; 355, 364 and 370 ms at e9ef6a6.

## Options

| Option | Verdict |
| --- | --- |
| Victims report a liar to others | Not built. Two hostile hosts could slander any strong relay off its place. |
| A supplier tests its receiver with a repair order | Not built. Answering those few packets defeats it. |
| Signed receipts from a receiver's receivers | Not built. Keys are free, so it signs its own. |
| Tit for tat | Not built. Lanes are trees: a viewer seldom gets anything from those whom it serves. |
| **First-hand shunning** | Whoever grants a lane and sends nothing is dropped. A boaster's offers tempt its own suppliers, so it loses its places that way too. |
| **A ceiling on bids** | A newcomer must outbid by a fifth, so under a ceiling the strongest receivers cannot be displaced at all. |
| **Vouching at the origin** | The origin's receivers get the other five lanes from below, and know each one's path. That is a free sample of which roots deliver. A false word can only keep a place, never take one away. |

An unvouched receiver is not thrown out: its bid just stops counting. So a mistake costs one orderly change of supplier,
and only when somebody else wants the place.

## A wrong guess

At first any packet in the last second was reason to vouch. In one seed of twelve a liar and two polluters held all of a
lane's places, and kept them: their victims vouched before they found out, and hosts that had decoded by repair passed
the lane on under the liar's name. Now a witness needs 600 ms of packets that nobody had to decode first. That seed went
from 347 missed segments to 65.

That was not enough. On seed 4, two liars and a polluter held a lane for 25 s: a packet that was resent, or sent as backlog, no longer
said that it had been decoded first, and a new root got credit for the old one's packets. Now only packets that nothing held up
count, and only 600 ms after the root last changed (a8ee19e). That run went from 242 broken promises to none.

## Not solved

Against 8% boasters (400 viewers, 45 s, two seeds) we tried one lane at a time from an untried neighbor, leads that discount the
untried, and a quicker verdict on offers that are too good. Together they took broken promises from 27 and 109 to 2 and 37. None was kept.

Gluttons are a shortage of upload: 8% of them order more than the whole audience needs. Telling them from honest leaves
takes proof of giving. [docs/security.md](../docs/security.md) lists the rest.
