# Blind starts, and proof that was deleted

## The problem

Three of 7,000 harsh simulated schedules had an export that succeeded and was wrong ([the earlier run](traces-of-lost-terms.md#fresh-schedules)).
A loop in an old archive did too. The rule is that no export succeeds while anything shows that it may be wrong.
All seeds are for `mixcast-lab failover --harsh --count 1`.

## A server that begins blind

A server that finds etcd empty and its partner silent cannot know whether the event has begun without it. It did not vouch then, but that doubt lived in one process and one term.
Seed 130004532 restarted it. Tests written for the kind showed two more ways: a handover to a second server while the third is away, and a disk that holds an earlier, ended event.

| Option | Outcome |
| --- | --- |
| A marker that says "this disk has heard every partner" | Not built. Every upgraded folder, and every new disk under a healthy etcd, would stop vouching until its partner came. The contract lets those vouch. |
| A `cutoff` marker from the beginning of time | Not built. Every first start would report an incomplete archive, and an event whose standby never came would fail for good. |
| A `blind` marker, stored before the server stands, copied, and settled when all partners are heard | Chosen. It mends all three ways, and replaces the flag in memory. A first start without the partner waits for one more sync. |

An event that was ended while the marker holds still exports with success, since a standby that never came leaves the same bytes. The export now says what it cannot know.

## etcd forgets again

Seed 130003284 had been filed as having no fix: both disks were replaced, and etcd was rolled back. But the blind server then saw etcd forget once more.
That is evidence of its own. The partner can be elected on the empty record, knows nothing of the stream, and publishes all the input that it holds, which may be two minutes older than the event's first frame.
A test showed this on its own: the partner lost its disk, and the export succeeded without its first 3 s. Such a `cutoff` now includes the event's beginning.

The seed needs a correction of the simulator too. It dated a new disk from the moment of the swap, but a real folder is dated by its first start. The simulated partner therefore answered for a time in which it had not run.

This does not mend the seed's first loss. Without the second wipe of etcd, that schedule still leaves the bytes of a first start.
The rule costs a false alarm: etcd is wiped in the first two minutes of an event, before a new standby has ever started.

**Wrong guess.** Moving the marker's time back by two minutes looked simpler. Then every disk of a new pair is younger than the doubt, and none can settle it.

## Thinning deleted the proof of a seam

Seed 140001748 lacked 18 frames, but only after spooled input had been thinned. A file went if the runs were unbroken for 8 s around it, by the clock.
With an input 7 s ahead, the next file shared no picture with the runs. The export could not tie it, and went on at its next keyframe without a word.
By RTMP, a test showed a wrong success already at 5 s.

| Option | Outcome |
| --- | --- |
| A fixed margin of 22 s, for the worst delay | Not built. A run of under 44 s would never be thinned, and thinning is for a disk that is short of room. |
| A margin of 6 s plus twice the delay that the tie shows, and at least 8 s | Chosen. Nothing changes for inputs within 1 s of each other. |

**Wrong guess.** The first version judged every file only after 22 s, and an old test found that too little was freed. A file is now judged after 8 s, and once more after 22 s.

The rule for a lost file had the same flaw: a file that was read before the last segment can hold later frames. It counts the delay now.

## A loop, one round off

The guess was that old formats trust equal timestamps too readily. They do, but taking that trust away mended nothing by itself.
An unproved seam was only named inside a scene, and where timestamps begin again with each round, the seam falls between two scenes. That check does not depend on the format.
With both changes, 180 random loops at delays of up to a round were exported rightly or failed.

## A rung that begins in mid-GOP

On real processes, a failover to a server whose transcoder was running gave a rung 23 pictures without a keyframe. A site export appended them to another rung's, and succeeded.
Another rung now stands in until the keyframe, for rewind too. In that folder 360p now decodes without an error, and has 2,219 frames where the source has 2,227.

## The last audio of a WHIP event

On real processes an export lacked the last 150 ms of published audio. Where two inputs end with the same picture, the export took the one with more bytes after it.
With one muxer that is the one with more audio. But WHIP's audio lags by a different time on each server, and the one that lags more has more bytes left and may reach less far.
The end of the AAC track now decides. An input that has a later picture and yet less audio would still win; that has not been seen.

## A leave that came back with etcd

In the ordinary seed 310000036, a rollback of etcd restored a leave that the primary had given up. It took that for the answer to a new request, and published from one disk. It now writes the leave again first.

## False alarms that stay

| Case | Why the export fails |
| --- | --- |
| 200003050, and the ordinary seed 210000694 | Two runs begin with the same picture, 2 s apart, and share under 2 s. A clip that was sent again leaves the same bytes. |
| The ordinary seed 310003093 | After etcd forgot, a server won a term again that was already noted as replaced. A term cannot be sealed while it runs. Not mended. |
| 140000967 | A server that was elected blind follows a gap. A lost disk leaves the same bytes. |
| `Outages.*`, one day in 600 | A connection carries a single picture just as the encoder restarts. All pictures are tied, but the audio's seam is not proved. The bytes are right. |

## Fresh runs

The aim of no wrong success is missed, and a busy machine finished only 14,500 of 20,000 ordinary schedules.
The harsh run and the first 3,000 ordinary schedules came before the fix for the leave. All came before the fix for the last audio; the simulator's stream has no audio.

| Simulated run | Broke a promise | Wrong success | Out of order, and the export fails or is right | False alarm only | Other |
| --- | --- | --- | --- | --- | --- |
| 6,000 harsh from 200000000, before these fixes | 11 | 4 | 4 | 2 | 1 (200004232) |
| 5,000 harsh from 300000000 | 6 | 2 (300002211, 300004208) | 1 | 3 | 0 |
| 14,500 ordinary from 310000000 | 2 | 0 | 0 | 1 | 1 (the leave) |

All six wrong successes are of the first kind in the table below. The rates before and after do not differ measurably, since the kinds that were mended are rarer than that one.
In 200004232, a hung disk stored its backlog 20 ms before a server with an empty disk took over, so no packet could have told of it.

On real processes, 60 random days ran with 20 fresh seeds, half by SRT, at a load of 100 to 200. One failed, and is not traced.
The encoder's RTMP line to the primary was cut 8 s after that to the standby had come back. The picture stood for 6.3 s, and the export repeated 2.6 s, named the seam and failed.
The guess is that the standby's input was still too late to be tied. Two repeats, one of them before these fixes, did not show it, and the first run had kept no files.

## What has no fix

These add to [the earlier table](traces-of-lost-terms.md#what-has-no-fix).

| What happened | The other history | The export |
| --- | --- | --- |
| The only disk with the event's beginning was lost, etcd forgot, and no viewer or surviving disk had heard of it (200000121, 200000650, 200002585, 200003631). | The event began later. | Succeeds. |
| One server was down between two events. The other began the second, and lost its disk and etcd. | The second machine was rebuilt between the events. | Succeeds once they have met. |
| A loop's timestamps begin again with each round, and one input is whole rounds late, within 0.5 s. | The inputs are level, and the loop ran a round longer. | Succeeds. |
