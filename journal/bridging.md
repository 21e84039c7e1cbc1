# Bridging a late lane

The product bridges [in a shard with a deep buffer](#in-a-shard), and [while the origin is hedging](#outside-shards). The sections before those describe a first attempt, on a branch that is lost.

All figures are simulated, times are in ms, and ± is a standard error. *Churn* is 70 s in which as many viewers crash and join each minute as watch.
*Loss* is 70 s with 5% packet loss, in which a fifth crash each minute. Both have 200 viewers. The rows "without" are of 40b85cb9, a few commits before the branch began.

## The problem

A relay passes on a lane's packet only when that lane has brought one, or when it has decoded the segment. A plain tree does the same,
so a loss or a dead relay delays everyone below it, and `mixcast` only ties with `--strategy unmixed`.

## The rule

The origin gives each root mixes of its own, so a mix of a relay's other lanes is nearly always innovative for its receivers.
When a lane is broken, or 50 ms later than usual, the relay pushes such mixes in place of the missing packets.
The lane's gate opens to ⌊share × rank / blocks + 0.4⌋, so a lane's only packet leaves at 60% of full rank. Nobody gets more than it ordered, and the wire is unchanged.

Only a segment that already holds early mixes is bridged, and no sealed subscription is. A host that guards against pollution accepts no early mixes, so it bridges nothing.

## The gain

The rule was chosen on seeds 21 to 23. These runs use seeds 31 to 36, or 31 to 34 for the finals with 200 viewers. Every promise held.

| | | Decode p99 | p99.9 | Play p50 / p99 | Clean, % | Overhead, % |
| --- | --- | --- | --- | --- | --- | --- |
| Churn | `unmixed` | 338 ± 7 | 507 ± 32 | 612 / 1,122 | 93.2 ± 6.3 | 26.7 |
| | Without | 355 ± 17 | 502 ± 23 | 620 / 1,094 | 97.8 ± 1.0 | 20.1 |
| | **Bridging** | **306 ± 5** | **409 ± 15** | 535 / 761 | 99.7 ± 0.2 | 19.4 |
| Loss | `unmixed` | 454 ± 8 | 710 ± 28 | 870 / 1,799 | 97.9 ± 0.3 | 34.2 |
| | Without | 452 ± 10 | 736 ± 66 | 790 / 1,730 | 98.2 ± 0.3 | 26.5 |
| | **Bridging** | **407 ± 6** | **640 ± 21** | 713 / 1,591 | 99.3 ± 0.1 | 25.4 |
| Finals | Without | 288 ± 4 | 385 ± 8 | 498 / 708 | 99.9 ± 0.1 | 16.7 |
| | **Bridging** | **279 ± 2** | **330 ± 2** | 464 / 642 | 99.2 ± 0.6 | 16.7 |

## The options

Each cell is decode p99 (p99.9) on seeds 21 to 23. The p99's error is about 6 under churn and 15 under loss.

| | Churn | Loss | |
| --- | --- | --- | --- |
| Without | 319 (481) | 436 (673) | |
| Lateness is checked when a packet of the segment arrives | 299 (385) | 393 (605) | |
| **A:** it is also checked every 20 ms | 294 (391) | 390 (572) | Kept |
| A, late after 25 ms and half of the stream's burst | 299 (392) | 388 (562) | No gain |
| A, and waiting repair orders are bridged too | 296 (378) | 391 (585) | No gain |
| A, but not if any receiver takes three lanes from the relay | 300 (395) | 403 (676) | Loses a quarter of the gain |

The branch has A, except for a lane whose receivers *all* take three or more lanes from the relay, since they hold most of what it could mix.

Form A elsewhere, without and with it:

- With 20 viewers it gains nothing: decode p99 is 282 and 281. With 60 it is 289 ± 12 and 278 ± 8.
- In `homes.toml` with 200 viewers it gains nothing: 701 ± 18 and 693 ± 17. Adding the whole burst to the 50 ms gave 690.
- In the arena with 300 viewers, on two seeds, bad minutes fell from 2.2 and 6.8% to 1.1 and 2.6%, and broken promises from 0 and 7 to 0 and 1.
  The mean bitrate went from 1,842 and 1,622 kbit/s to 1,626 and 1,715. Two seeds prove little.

## Fewer spares and a tighter playout aim

Each was added to form A by itself, on seeds 21 to 23. Cells are churn; loss.

| | Decode p99 | Play p50 | Clean, % | Overhead, % |
| --- | --- | --- | --- | --- |
| A, which aims at 1.3 × peak + 50 | 294; 390 | 519; 696 | 100.0; 99.3 | 18.9; 26.1 |
| `--spares 0` | 319; 404 | 546; 710 | 100.0; 99.3 | 15.4; 24.2 |
| 1.2 × peak + 35 | 305; 389 | 466; 640 | 98.8; 99.2 | 19.2; 25.8 |
| 1.1 × peak + 20 | 298; 387 | 405; 555 | 97.0; 97.5 | 18.8; 26.0 |

Dropping the spares saves 2 to 3.5 points of overhead, but under churn it gives back all that bridging gains at the p99. Both tighter aims cost clean stretches. The branch has none of the three.

## Why the first attempt did not land

**Bridging alone** passed `make simulate-saved simulate-known` and all the mesh's virtual-time tests but one.
In `Pests.FalseDeadlinesDoNotSlowTheMesh`, decode p99 was 888 against a limit of 604.
The product passes that story by the luck of its seed: on seeds 1 to 8 it has 491 to 1,057, five times over 900. With bridging it has 384 to 1,122, six times over 900.

The first guess was wrong: that the 24 attackers fill the queue of repairs. Room kept for modest askers left 456 to 1,119, also when they could take a server's last slots.
**The attackers hold their victims' neighbor slots.** A victim then has no slot to order its own repairs from anyone but its suppliers, until a segment is nearly due.
A *hog* is a host that keeps asking for many repairs. These rules refuse a hog that shares no lane with the host:

| A hog asks for more than | It is refused | Decode p99 under attack | |
| --- | --- | --- | --- |
| 50 packets a second, after 300 | While 8 or fewer slots are free | 385 to 952, five seeds | A lone attacker took 2.8 to 5.5 streams, up from 1.3 to 2.8. The cause was not found |
| 17 a second, after 100 | The same | 368 to 505, five seeds | A lone attacker took 2.3 to 5.2 |
| 50 a second, after 300 | Always | 399 to 811, five seeds | A lone attacker took 0.9 to 1.8 |
| **16 a second, after 64** | **While 8 or fewer are free, and two other hogs hold slots** | **370 to 433, eight fresh seeds** | Churn is unchanged, and loss has 406 ± 6 |

**With the last rule** all those tests pass, and so does `make simulate-known`. But in `scenarios/browser-crowd.toml` one of 2,000 viewers has no picture after 15 s, so `make simulate-saved` fails.
Whether the rule or chance causes that is unknown. The next step is to run that file on many shuffles, with and without each commit.

Neither form was measured on real processes, or for its gain with more than 300 viewers.

## In a shard

A relay that plays 2.5 s behind bridges a lane from 150 ms later than usual, checked every 20 ms. A wait of 80 ms did no differently on two seeds.
One shard of the arena's audience, 130 viewers for 70 s, on early forms of the counted places. Cells are without; with.

| Seeds | kbit/s | From servers, % | Repairs, % | Broke promise 3 |
| --- | --- | --- | --- | --- |
| 1 | 2,779; 3,133 | 33.4; 30.3 | 3.6; 3.8 | 0; 1 |
| 2 and 3 | 3,063; 3,279 | 30.0; 28.4 | 5.5; 4.6 | 1; 3 |
| 4 and 5 | 3,096; 3,284 | 30.1; 28.7 | 5.1; 4.4 | 1; 1 |

The likely reason for the bitrate is that fewer viewers report late pieces, so the shard books more. Half a percent of the played bytes arrive as dependent mixes.
The breaks were single skips of a keyframe interval, as in all variants of those runs. Five runs cannot tell whether bridging adds to them.

## Outside shards

The second attempt began at cb587e96, with [packing](packing.md). *Calm* is 300 viewers for 70 s, of whom a fifth crash each minute.

**Against plain trees.** Churn, ten fresh seeds (101 to 110). Every promise held. Neither has spares. `unmixed` ran with the tighter playout aim, which it does not get in the product.

| | Decode p99 | p99.9 | Play p50 / p99 | Clean, % | Overhead, % |
| --- | --- | --- | --- | --- | --- |
| `unmixed` | 356 ± 7 | 509 ± 15 | 473 / 1,124 | 89.3 | 19.7, of which seals take 6.5 |
| **`mixcast`** | **319 ± 5** | **408 ± 10** | 427 / 723 | 99.0 | 13.0 |

That is 19.8 ± 3% off the p99.9, where the aim was 20. What is left is the dead host's own children: they notice after 35 ms, and need a round trip. No code shortens that without sending more.

**The rule's numbers**, on seeds 1 to 4 of churn, without spares, at 1.1 × peak + 20 ms, and bridging at all times:

| Late after, ms | A lane's only packet leaves at | Decode p99 | p99.9 |
| --- | --- | --- | --- |
| Never (`unmixed`) | | 346 ± 8 | 476 ± 18 |
| 10 | 60% of the rank | 327 ± 5 | 418 ± 8 |
| 25 | 60% | 311 ± 5 | 395 ± 5 |
| **50** | **60%** | 318 ± 5 | 393 ± 10 |
| 40 | 80% | 316 ± 4 | 393 ± 7 |
| 35 | 40% | 338 ± 9 | 456 ± 10 |

We had guessed that a bridge must come before the children's own repair, at 35 ms. It need not, and an eager one is more often dependent.

**Each change by itself.** Calm, seeds 11 to 14. Before them, a like run had played at 530 ms with 14.5% overhead.

| | Decode p99 (p99.9) | Play p50 / p99 | Clean, % | Overhead, % |
| --- | --- | --- | --- | --- |
| Bridging at all times, no spares, an aim of peak + 0.3 × (peak − usual) | 306 (368) | 407 / 606 | 98.8 | 10.4 |
| And a request expires 100 ms before its segment is due | 305 (368) | 404 / 606 | 99.2 | 10.5 |
| With 40 ms instead | 307 (370) | 408 / 609 | 99.3 | 10.5 |
| **100 ms; a dependent packet is asked of two; bridging and the tighter aim only while hedging** | 310 (388) | 411 / 744 | **99.6** | 10.5 |
| The first row with a joiner's cushion of 100 ms, three seeds | 310 (375) | 414 / 603 | 98.7 | 10.6 |

Both rules for requests came from traces of single glitches. Three of six were a keyframe's repair, expected to take 300 to 450 ms, and waited for past its time. After that, six of nine were a dependent packet whose first repair brought nothing.
The last row's three changes were not measured apart, and its gain in clean stretches is within the noise. The smaller cushion did not make the start sooner (762 against 759 ms).

**Why only while hedging.**

- With one root a lane, every host holds the same rows, so a bridge is always dependent. `Succession.NoSegmentIsLostWhenEveryRootCrashesAtOnce` then missed two segments. Such an origin no longer hedges, which also ends its early repairs.
- In `homes.toml` (150 viewers, two seeds) bridging gained nothing in three forms: decode p99 678 against 681. Its tail is keyframes and hiccups.
- The tighter aim without bridges costs clean stretches: browsers had 85% for 88% (80 viewers, three seeds), and `hostile.toml` 96% for 98.5% (100 viewers, two seeds). So those keep the old aim.

**It has a price.** Hedging begins some seconds into an event, and bridging helps most just then. With 100 viewers and dying roots in the first 22 s, decode p99 was 333 ± 11 with bridging at all times, 388 ± 6 while hedging, and 400 ± 10 before.
**Next:** a signed bit of its own for "several roots a lane", in place of hedging. It needs a field in `Dealing`.

**The hogs' rule** of the table above is in the product now. The attack took the story's p99 from 327 to 406 ms, where without the rule it was 300 to 627, and doubles it on none of eight seeds.

## Not done

- **Homes at 900 ms.** It plays at 1.8 s for the reserve of `safe_delay()`. A prototype that kept the reserve only on jittery lines played at 892 ms, and had 89% clean stretches for 98%. We steer by bad minutes, so it stays.
- **A start in 450 ms.** Those who join a full house take 490 to 580. Three round trips and a keyframe take about 300, the knock 40, and [earlier tries](quick-start.md) found no more.
- **Longer turns** would take a viewer from 2.2 to 1.3% of a core, but add [20 ms and more](cpu.md) to the decoding, and the playout aim leaves no room for that.
