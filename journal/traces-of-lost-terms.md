# Exports that succeeded without published video

## The problem

The rule is that an export fails wherever any evidence of a loss exists. Harsh simulated schedules that lose every disk of a segment had all been filed as "no trace is left".
Reading five of them in full showed that to be wrong for three. The simulator's diary now lists each disk's runs at a violation, and says whether the export would have succeeded.

## Wrong successes

All seeds are for `mixcast-lab failover --harsh --count 1`.

| Seed | The trace that was left | Rule |
| --- | --- | --- |
| 93000914 | A `cutoff` note, which was settled when the partner came back with an empty disk. | A disk that is younger than a doubt settles nothing before its birth. A `blank` note keeps that time in doubt. |
| 120000571 | A `seen` note of a run that is lost altogether. The proof took it to begin after the run below. It had published older input from memory. | Such a run may reach back two minutes. |
| 120001083 | A viewer retold the beacon of a forgotten term. That term was noted as open from the newest segment on. | A term that only a tracker or a viewer tells of is open from the event's beginning. |
| A new test | A `cutoff` note, which etcd's answer settled unless the input had stopped for 0.6 s. A break of five frames and a rollback of etcd passed. This had been suspected, and not reproduced. | etcd's answer only ends the time in doubt. That also removed the rule about input. |

The last rule costs a false alarm: the encoder skips a frame within 8 s of an outage of both etcd and the partner, and the partner is still away.

**Wrong guesses.** The first `blank` note doubted an event's beginning too, and two old tests refused it: cleared folders are usual there.
A note with the disk's age was dropped unbuilt, since the file `level` already has a birth time. Where a file system has none, the old rule holds.

## Timestamps that begin again

Thirteen schedules had a moment twice or out of order, all with a step back in the timestamps and an input that was seconds late.

| Cause | Seeds | Fix |
| --- | --- | --- |
| A viewer measured what it had played since a picture by the timestamps, across the step. | 32001173, 35000136 | A jump takes no time. |
| A viewer compared timestamps with those of pictures from before a long outage. | 93001935, 120000787, 120001591 | Only the last 16 s count. |
| A standby had last tied its input to its own segments, and sought no tie while nothing new was published. It also forgot a tie's lateness once the shared pictures had aged out. | 911500 | It seeks as its own input advances, and keeps the lateness. Keeping it alone did not mend this seed. |
| Not traced one by one. | 93001797, 93003675, 93004834 | They hold with the first and the third fix. |
| The successor has never shared a picture with the published stream. | 32000053, 32000789, 93000933, 93001151 | None; see below. |

## Two reports that were no loss

- **Both standbys said 200 on `/healthz` while nobody published.** After an outage of etcd, a record that had not lapsed yet passed for a live primary. A standby must now have seen a renewal.
  The random story that had shown it on real processes failed once more before the change, and held after it.
- **"A server took over before it had caught up" (93002970)** was the checker's fault. A hung disk stored a backlog 20 ms before the takeover. Nobody had published it, and no packet could have told of it.

## Fresh schedules

The aim of no wrong success is missed. Of 7,000 harsh simulated schedules after these fixes (5,000 from seed 130000000, and 2,000 from 140000000), ten broke a promise.
A run of 20,000 ordinary schedules did not finish on a busy machine.

| Seeds | What happened | State |
| --- | --- | --- |
| 130003284 | A wrong success. Both disks were replaced, and etcd forgot. | No fix. |
| 130004532 | A wrong success. A server that began blind was restarted before it heard its partner, and then vouched. | Open. It needs a stored mark that no partner has ever been heard. |
| 140001748 | A wrong success, without 18 frames of kept input. It broke before these fixes too. | Not traced. |
| 130002560, 130003081, 140000576 | Frames out of order, in an export that fails. | Not read; they look like the inputs that share no picture. |
| 130000406, 130000409, 130002473, 140000967 | False alarms. Kept input settles the middle two. | Left. |

## Random days on real processes

39 days ran with fresh seeds, about half of them by SRT, at a load of 70 to 280. Five failed.

- **An encoder that ran slow dropped frames in an outage of one server's line.** Its timestamps were not trusted, so the jump counted as one frame, and that server dated all later input 14 s too early. It had no tie at the next failover.
  Such a jump now takes its time. One of four repeats showed this cause, and the fix has only a unit test.
- **A seam just after End failed the event's export**, which has no byte from beyond it. That folder now exports, and the seed held once since.
- **Three times an ended server followed its restarted partner into the next event.** It no longer does, but its status still says that it starts.

## The size of the code

The archive, failover, joiner and export have 16,800 lines, against an aim of 9,500. Little of that proved to be replaced.
The lone origin's witness rules were cut down, and had to come back. Notes have not replaced the spares' marks, since a `kSpare` note is only a mark on its way to a partner.
Splitting the election and the partnership by job added lines.

## What has no fix

In each row two histories leave the same bytes on every disk, in etcd and at every tracker, and need opposite answers.

| What happened | The other history | The export |
| --- | --- | --- |
| Both disks were replaced, etcd forgot, and no tracker or viewer remembers (35001711, 35001264, 93001516, 120000283). | The event began later, with a first start. | Succeeds, as every first event must. |
| A file system was restored from a snapshot. | The server crashed at that moment. | Succeeds. |
| A replaced primary was forced on air while cut off, and its successor ended the event. | That primary died. | Succeeds, until they meet. |
| A standby was cut off at End, with input that only it had. | It died. | Succeeds, and names the missing seal. |
| etcd was rolled back to just what a cut-off primary had last seen, and the successor's disk is gone too. | The standby lost its disk during an outage of etcd. | Fails until that server is back, and then succeeds. |
| A successor's input is late, the timestamps have just begun again, and no picture was shared. | It has another encoder. To wait for a shared picture would then stop the show for 8 s. | Fails. Viewers may see up to 8 s out of order. |
| A parted server's clock was wrong by minutes or hours. | The same video was sent twice. | Has both, and now fails unless an End lies between, or over 15 hours. |
| A standby's clock was a day ahead. | The encoder's timestamps stood still between two events. | Has two events, and fails. |
| The old primary is dead, and the stream has a gap or stopped with it. | It is cut off, and publishes with leave or by order. | Fails until it is back. |
| Folders were cleared without an End, or a viewer missed the End. | Disks were lost in the middle of this event. | Fails. |

For the wrong clock, a flag on input that no tracker had dated was considered. A rehearsal on a standby without etcd would carry it too, and would then vanish from the export.
