# The audit

Someone who wrote none of the system, and read neither `src/` nor `lab/`, listed its promises from the contract and the
documents, and checked them with a source, a recorder and a checker of their own: `make audit`, in `audit/`.

**How.** Each *story* starts the real `mixcast` with the contract's flags in a network namespace: 2 to 52 viewers with
uplinks of 1 to 8 Mbit/s and a 10 Mbit/s origin (or a fifth of that, for a slow stream), 0.5% loss, an MTU of 1,500. It records every input byte, event line and
output byte on one clock. Events come through a FIFO or a file. There is no path delay and no NAT in the stories, so six
fresh scenario files add those, and up to 1,000 viewers, through `mixcast-lab`; these rest on the lab's checkers.
`sabotage` spoils two good records in 24 ways, to show that the checker notices.

## The promises

The first column is the name under which the checker complains.

| Name | Promise | Tried with |
| --- | --- | --- |
| exact | A played segment is the published one, byte for byte. | every story |
| complete | What is published is the input, whole packets, nothing left out but the wait for a keyframe. | restarts, also inside a packet; frames in one write, trickled, or ten seconds at once; 42 s without a safe number, at 2.5 and 8 Mbit/s |
| skips | Every published number between two played ones is reported as skipped, before the next `played`, and is not played later. | kills, pauses, cuts, a partition |
| order, live | Played numbers rise, and nothing is older than 6 s. | pauses of 0.4 to 9 s at a delay of 5,500; stuck players; a paused origin; a 7 s sync |
| smooth | 99% on time in every stretch of 30 s. | all faults; delays of 800 to 5,500; 8 Mbit/s with large keyframes; restarts with no tracker up; an unnamed relay that is killed and returns; 500 kbit/s, with the origin's receivers killed and paused in waves; 60 frames a second, with joiners paused before their first picture, and a root killed every 1.5 s |
| frozen | Without `--delay-ms`, the time lost in a stretch is at most 1% of it plus 3 s. | the stories whose names have `_own`; a fault every second; an encoder that stalls and catches up; three choked downlinks among 30; a full stderr; servers asked at a second address |
| starts, stays | A viewer plays within 15 s, and nobody exits by itself. | all started at once; viewers first; one tracker; origin stopped by SIGTERM; joiners that wait 7 to 10 s for the origin, or are paused for 8 s |
| settles | A joiner misses nothing in its first 4 s. This asks more than the contract does. | 500 kbit/s at 15 frames a second, joining at every distance from a keyframe |
| speaks, retry | Never 4 s without a word; `after_ms` is at most 5,000, with a reason. | no tracker, no origin, no first byte; a stalled encoder; cuts |
| synced | `published` follows the sync, and precedes every `decoded`. A failed sync publishes nothing. | syncs slowed or failed by `strace` |
| archive | `archive list` holds every `published` line, and `export` matches it. | after every kill |
| numbers | Numbers rise across restarts. Without a safe one the origin waits and says why. | kept, old and empty disks; fresh trackers; its clock an hour off either way; no tracker and no mark; only the mark, and every clock set back; a new key and no two clocks alike |
| cutting | A segment spans at most 1 s. A keyframe begins one, with its PAT and PMT. Playback starts with such a one. | sound first and marked as random access; program 0; pointer fields; stuffing; a PMT of two packets; 1 frame a second |
| paced | A segment is written at its playback time: here, at most 250 ms early. | every story |
| output, decoded, events | `played` lines add up to the output; each segment is `decoded` once, before it; one JSON object a line. | every story |
| ends | When the input ends, all of it is published, viewers play what is left, and all exit 0. | viewers paused or cut across the end; a second event under the same key; no tracker up |
| versions, twice, recording | With a standby: no number has two versions, no moment plays twice, each archive lists what either server published, and each export is the encoder's stream. | three etcd members; the acting origin killed, frozen, cut off, handed over or without its encoder; kept, old and empty disks; every server lost at once |
| tickets | A missing, damaged, forged, foreign or shared ticket gets a reason and no video. The others play on. | trackers that die and forget; an empty disk; a seat that changes hands |
| sigterm | SIGTERM stops any role within 2 s. | a stuck player; an event pipe that is full, or never opened |
| ports, mtu, trackers | No port but `--listen`; no fragments; trackers carry no media. | nftables counters, every story |
| `commands` | `keygen` prints the id alone; `--data` is created; a delay over 5,500 is refused; a tracker amplifies no junk; the lab exits 1 and 2 as it should. | one call each |
| the lab's | The report has every key. At most 20 neighbors. No honest viewer is banned. NATs and wrong clocks do no harm. Standbys replace the origin's receivers. | the scenario files |

**Promised, and not audited:** all of `broadcast`, `watch` and `doctor`; a named relay; config, metrics, pruning and the package;
IPv6, moving addresses and small MTUs; yielding to a TCP upload, in a long or a short buffer; a nearly full disk; browsers and HLS; a ticket's expiry; two separate encoders;
two origins with one key; the links' secrecy and bounds;
floods; attacks beyond free riders, liars and polluters; a true power cut; a viewer that lies to a restarted origin; the rules inside a link (seats, hushing, who gets a root's place, when a dead root's backlog goes first, how a fault sets a joiner's wait back), but for what they do to playback; the trackers' limits and choice of candidates; the simulator's determinism and `--shuffle`; and every figure of speed or scale.

## Rulings on changed tests

- **An origin that starts while no tracker is up** (`sweep --seed 57`) waited for a safe number, and the lab called the wait
  input left out. The checker was wrong: promise 5 needs the wait, and input held through it would only come out too late
  for promise 3. Its replacement counts the allowance from the first tracker's return, and its tests fail 100 ms beyond that,
  or if any tracker was up. That is as strict. But promise 1 as written names no such wait, and it holds for a kept disk too.
  One of those tests was red at first, because its made-up viewer was silent; giving it `retry_later` weakens nothing.
  *Since then* the origin keeps that input, and the checker again excuses none of it ([numbering.md](numbering.md)).
- **`e2e.relay`** failed once the origin began to doubt boasters, and now names its relay to the origin. That is **not** as
  strict, and the old test was not wrong: an unnamed relay no longer rescues a starved event ([relay.md](relay.md)).
  *Since then* the system was fixed, and the old test is back unchanged.
- **`TwoHomes.ExchangeCodedPackets`** expected two viewers to feed each other unaided, which nothing promises. It now takes the
  origin from each in turn, and still needs both directions. As strict.
- **`SharedUplink`** first had less upload than demand, so it measured overload ([uplink.md](uplink.md)). Its limits are said to be
  unchanged. That is sound, but the first version was never committed, so this rests on the journal's account.

A second auditor, who also read no `src/`, ruled on every change to a test or checker from b56abfd to 3f75ca2:

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The archive's fuzzer no longer forges a CRC in media (1e50517) | **No.** It met a true weakness, which needs a hostile encoder and a torn header. | **No.** The test was narrowed, and the system not fixed; [archive.md](archive.md) names the limit. |
| `Candidates.HaveTheStreamAndMostlySpareUpload`: 12 wait, not 30 (d0611e5) | Outdated: trackers now offer those who wait, on purpose. | **Not as it came.** The smaller crowd also hid that the share with spare upload fell to 0.70, under the limit of 0.75. The auditor put the old crowd back in `ThoseWhoWaitTakeNoMoreThanTheirShare`, with 0.75 of those who do not wait. |
| The sweep's rehearsal (622f262) | Yes. In a replay of the old seed 270, those behind symmetric NATs could reach 0.76 times their need at 50 s, where the sweep claims 1.5. | Yes, within that claim. The old 729, also redrawn, misses nothing at 3f75ca2. |
| The lab's `exact` checker (b80cebd) | Yes: it excused input that promise 1 does not. | Stricter, with the same edge of 100 ms. |
| `Ingesting.OlderInputIsDroppedUpToAKeyframe` is gone (b80cebd) | Yes: it demanded that loss. | Stricter. |
| The tests of a restart without trackers (6a1af0f) | Outdated: a viewer now ends the wait. | Stricter for that case. But none kept a playing viewer through a wait, which is where `held_input` fails. |
| Two tests of false seals became two others (096e1c5) | Outdated: no seal goes unchecked now. | Stricter: every byte is flipped. |
| `e2e.relay` (6b9dcf0) | Yes, the weakened one. | It is the first version, byte for byte. |
| `SharedUplink` (f902276) | No. | Stricter: the same cases and limits, and a 20 ms buffer besides. |
| Noise's vectors; the `smooth` checker's container; the tracker's and cutter's fuzzers | No. | Yes: a new cipher, the same logic, and more cases. |

## Results

On a 32-core AMD EPYC VM, shared, at a load of 40 to 55. The audited processes ran at nice -15. Each story ran once a round.

**First round, 9af60f6, default delay 1,500 ms: 29 of 34 passed.** 272,000 plays and 194 stretches, with no wrong byte,
wrong order, age over 6 s, silence or lost segment on disk. The recorder was at worst 97 ms late.

| Failed | What happened |
| --- | --- |
| `early_birds` | 20 viewers waited for the first byte. Two started at segment 0 though they lacked most of the next second, and had 96.9% on time. |
| `sim_beheading` (simulated) | Ten of the origin's receivers were cut off, and 6 s later the best 5% throttled. 173 others broke promise 3; the worst had 97.5%. |
| `frozen_origin`, at three delays | A paused origin dates its backlog to the start of the pause, so viewers played some of it up to 1 s early. What had not fitted the pipe was dated too late instead, and once played at an age of 5.5 s where 1.5 s was due. |

**In between, cce6b6a, default delay now 1,800 ms: 30 of 34.** `early_birds` passed. `sim_beheading` still broke promise 3 for 27
viewers, and `frozen_origin` failed as before.

**Second round, 86deebf, the audit unchanged: 33 of 34.** 270,000 plays and 194 stretches, again with no wrong byte, wrong order, age
over 6 s, silence or lost segment. The recorder was at worst 100 ms late. All that had failed passed. The longer default makes most
stories easier, so `sim_beheading` also ran at 1,500 ms: it held, with 99.75% in the worst stretch.

| Failed | What happened |
| --- | --- |
| `longest_delay`, which had passed twice | At a delay of 5,500 ms with a keyframe every 4 s, two viewers were paused for 3 and 6.2 s before they had first played, and on waking waited for a new keyframe. They missed 30 and 54 due segments; the worst had 94.8%. |

**Last round, d3d5f59, the audit unchanged: 33 of 34.** 271,000 plays and 194 stretches; the recorder was at worst 97 ms late.
**`longest_delay` still fails**, with 94.9%. The auditor first blamed the way a playing viewer resumes, which was wrong. In the
earlier rounds those two viewers had started from a keyframe born before they joined, and were playing when paused. Joiners now
fetch less backlog, so they were not, and after the pause they passed over a keyframe 2 to 3 s old that would have kept the promise.
The contract begins a stretch "when a fault of its own ends". The lab does so only for a viewer that has played
([docs/lab.md](../docs/lab.md)), so it cannot see this. With a keyframe every second and the default delay, the same case
passes (`stuck_players`).

**After one more fix, eef5341, the audit unchanged: 34 of 34.** A joiner that is back from a fault now takes any keyframe that can still
play. The fix's author ran this round, not the auditor. A first attempt at the fix left `longest_delay` failing, and its round was stopped.

**3f75ca2, by the second auditor, at a load of 24 to 38: the old 34 passed unchanged, and 5 of 7 new ones.** 368,000 plays and 248 stretches, with no
wrong byte, wrong order, age over 6 s, silence or lost input. The recorder was at worst 207 ms late. The checker now excuses no input
while the origin waits for a number, and the old stories' records pass that too.

| Failed | What happened |
| --- | --- |
| `held_input`, `held_input_overflows` | The origin waited 42 s with nobody to ask, and then the tracker and six viewers came back. It archived all its input, but took 1.3 s over it, and live segments queued behind. Each viewer missed about a second; the worst had **96.5%**. With a wait of 8 s the worst had 99.5%, and with the same cut but no restart, 100%. |

**5e6f58d, by a third auditor, at a load of 16 to 30: the old 41 passed unchanged, and 3 of 3 new ones.** Six ran at a time, on eight cores.
392,000 plays and 282 stretches; the recorder was at worst 63 ms late. A round at 8de1305 was stopped because the code changed; the six stories that had ended had passed.

- `held_input` had 99.63%: each viewer still misses the two or three segments born as its cut ends. `held_input_overflows` had 100%.
  Before that the fix's author ran them: a first version failed one and then both (97.5 to 98.6%), and 0d5ad02 passed both.
- New, all at 100%: `slow_stream` (500 kbit/s on uplinks a fifth as fast, with churn, a restart and a stalled encoder), `held_input_slow` (200 kbit/s), and
  `killed_after_backlog` (six restarts with no disk and no mark). Only its first wait is long enough for a run to begin 2,000 numbers back.
- **`ThoseWhoWaitTakeNoMoreThanTheirShare` is sound, but not as strict as it can be.** The old test's "none who wait" contradicts
  [docs/tracker.md](../docs/spec/tracker.md), and the new one keeps its crowd and its 0.75. But those who wait get 0.10, where it allows 0.19. So the share with
  spare upload, now 0.70, could fall to 0.61 unnoticed. A limit of 0.10 would hold it above 0.675. *Since then* that is its limit.

**6fd4ea2, by a fourth auditor, the audit unchanged: 41 of 44.** 390,000 plays and 282 stretches. **`churn` (96.5%), `restarts_ragged` (98.4%) and `restarts` (98.7%) failed `smooth`**, and were not rerun.
They ran while 12 checks, not six, shared the eight cores, and their recorders were up to 283 to 356 ms late. All 937 misses were decoded before their playback time, and seen played at most 286 ms past the limit.
That points to a lack of CPU, but does not prove it. `sabotage` was started twice: the first time in the wrong folder, where it found no record to spoil.

**554a08f, by a fifth auditor: the old 44 passed unchanged, and 2 of 2 new ones.** Each ran once: `audit/audit.py BIN OUT`, six at a time, on 12 cores
that nothing else was to use, at a load of 7 to 22. Those cores were 75% idle on average, and 10% in the worst second. 392,000 plays and 282 stretches; the worst had 99.88%
(`held_input_overflows`). The recorder was at worst 123 ms late.

- `churn`, `restarts_ragged` and `restarts` had 100%, with recorders at most 65 ms late. That fits a lack of CPU in the round before, but the code has changed too.
- New, both at 100%, with 500 kbit/s and a 2 Mbit/s origin. `slow_beheading` finds the origin's best fed receivers on the wire, and kills ten and pauses ten in five waves while 20 join.
  In `slow_joiners`, 21 join and miss nothing; the slowest start took 3.1 s. The two ran together afterwards, on cores at least 79% idle, with recorders up to 143 ms late.
  They have no path delay, and were not tried on older code.

**ced8d94, by a sixth auditor: the old 46 passed unchanged, and 2 of 2 new ones.** Each ran once: `audit/audit.py BIN OUT`, three at a time with the new ones
beside them, on 12 cores of the shared VM, at a load of 10 to 32. 574,000 plays and 437 stretches. The recorder was at worst 205 ms late.
In `run_everything` the lab warned that the machine was a limit (packets up to 10.3 ms late), and every promise held.

- `paused_joiners` pauses 16 joiners of a 60 frames a second stream for 8 s before their first picture, and kills a root. All played within 2.1 s of waking.
  One missed 6 segments: 99.54%, the round's worst. **At 554a08f the story fails**: one joiner missed 25, and had 98.2%. But all played there too,
  so it does not reproduce the joiners that never played before f6e78ed.
- In `waiting_joiners`, 12 wait for a dead origin, and then five roots die 1.5 s apart: 100%. It passes at 554a08f too.
- After the round, the same opening lines of `churn` and `slow_stream` became one function. On a mock stage both make the same calls as before.

**2958d1a, by a seventh auditor: 44 of the old 48 passed as they were, and 30 of 38 new ones.** Three to six ran at a time on each of three otherwise idle 8-core VMs.
No wrong byte, wrong order, age over 6 s, silence, reused number or lost archive line. The recorder was at worst 267 ms late.
Three of the twelve others were not the system's: `run_everything` lacked libfaketime, and `paused_joiners` and `paused_joiners_own` lost their premise (below). All three then passed.

| Failed | What happened |
| --- | --- |
| `stuck_players`, `stuck_players_own`, `stalled_encoder` in three forms | Viewers took a silent encoder for a shortage of upload and were shed. Up to three missed 16 to 78 live segments after it; the worst had **94.2%**. After b209570 three of the five still failed: viewers were now shed in the first second after the silence. |
| `held_input_slow` | All six viewers missed the first half second after their cut, with 1.8 s left to fetch it: 98.1%. |
| `standby_half_filled`, both forms | A successor with an empty disk began at a keyframe that its predecessor had published. Both exports had that keyframe twice. |
| `waiting_joiners_own` | A viewer with a delay of 214 ms skipped six segments at an age of 0.4 s, in a stretch of 31 s: 98.7%. |

A whole round at daec236 failed the same way, but for `waiting_joiners_own`. Besides, in `longest_delay` one viewer dropped the event's last 52 segments (95.8%),
and in `stuck_players_own` one said `decoded` twice.

**c42f9e0, after fixes to shedding and to the export: 79 of 84**, without `commands` and `run_everything`. `held_input_slow` still fails (98.1%), and in `large_keyframes` a joiner
said `decoded` twice. `standby_cut` (97.9%), `standby_half_filled` (98.1%) and `standby_blackout_own` (7.8 s lost) failed on a VM whose host was taking 23% of its time,
with recorders 322 to 517 ms late. That points to the machine, but does not prove it. They were not rerun.

| Change to the audit | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The adaptation to this contract (791dc74, 09eb306) | Outdated. | As far as it went. It lacked time lost and the two new excuses, and no story ran without `--delay-ms`. `paced` now only asks for 5% a second towards the event's delay; the contract names no pace. The 15 s still run on in an overload, which is stricter than the contract. |
| `paused_joiners` drops media to its joiners until their pause | Outdated: a joiner now plays before the pause comes, and the story stopped at its own assertion. | Its times, limits and assertion are unchanged. |
| Three mistakes in the new checks, each mended and the same record judged again | Yes. The first late write of a stall was not excused; what lay in a stuck player's pipe counted as its first age after the fault; a last segment, stored but not yet published, counted against the export. | Yes. Every other complaint in those records stayed. |

**c6d1a5f: 86 of 86, each run once**, with 1.95 million plays. The worst stretch was 99.85% on time, and the most time lost 1.47 s.
Nothing was changed for `waiting_joiners_own`, which had failed one run in four, nor for the double `decoded`: both may come back.
Three standby stories had failed at c42f9e0, on a VM that lost 23% of its CPU to its host. That VM was left out this time, and the cause is not proved.
Browsers, HLS, the expiry of tickets and real power cuts were not audited. A second reader found the changes above as strict, but
`paused_joiners` narrower: its joiners can no longer hold part of the stream when they are paused.
