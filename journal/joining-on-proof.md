# Joining two inputs on proof

## The problem

The splice and the export cut all tracks at one TS packet, which they found by counting TS bytes. Two muxers put their PCR into different pictures, and are not
equally far with the audio. On real processes, exports then succeeded with a picture 8 bytes short (2 of 43 faults with one FFmpeg), with 1 to 3 frames of MP2 lost at each
handover, with 0.9 s of audio repeated at each run of dropped pictures, and with 750 of a slate's 720 frames.

## Options

A prototype joined real FFmpeg output 340 times. Counts are exact / named / silently wrong.

| Cut | Result |
| --- | --- |
| All tracks at one keyframe | 139 / 3 / 198 |
| Each track at a PES boundary that both muxers have | 269 / 71 / 0 |
| Each track where the new take begins a PES packet, with the old one shortened | 337 / 3 / 0 |

The last needs no codec and no new timestamp. [The manual](../docs/spec/joining.md) has the rules. The old editor laid one version over another, and filled in kept input by
separate rules. The new one ties all shots into scenes, picks the best version of each picture, and only then orders the scenes. So runs and spares share one set of rules.

## What the trial found

`tests/join` runs the real splice and the real export on FFmpeg's output, in 29 cases, and on 200 pairs of random legal packings. Each of these was silently wrong at first:

- **A loss of 15 or 16 packets is the usual one for audio.** FFmpeg's PES packets have 16, so the continuity counter misses it. The stated length and AAC's timestamps now show it.
- **Audio lies between the tables and their picture**, so a loss there belongs to the later picture too: 6 of 60 joins with losses.
- **Silence is not all alike.** FFmpeg's AAC encoder seems to mark a frame every few seconds, and one such frame passed for unique: 8 of 12 silent stills were taken for proved. It now takes three.
- **The end of silence fits anywhere.** Locating a PES packet beyond the old take's end lost two frames in 1 of 40 joins.
- **A seam cannot take the output as its context.** Two seams a few frames apart saw each other's counters as a loss (9 false alarms in 40). Each take now gives its own context.
- **A loop's pictures are unique in an input of under two rounds.** A nearer offset that also fits now wins, unless the farther one is proved.
- **One take's order does not order two scenes** if another take makes them overlap: 2 of 200 packings repeated 2 to 3 s.
- **A step in the timestamps is no reason to wait for a keyframe** inside one take: 1 of 200 lost 26 pictures.
- **A log of several programs may begin with another program's picture**, long before its tables. Those pictures refuted the tie. The index now reads them again once the tables have come.

## Wrong guesses

- Requiring equal timestamps to share more time than their skew gave false alarms in 4 of 300 harsh simulated schedules: the origin failed in the event's first seconds, and the standby's
  input was later than that. The other history with that evidence is the same file, sent anew to the other server within 8 s. We take it for one showing, unless the archive has it before and after.
- Going on at a keyframe without proof would stop viewers for nothing, since the pictures agree. So the live stream goes on at the likeliest offset, and records that as unproved.

## Not solved

- Of 200 pairs of random packings, two thirds are named and not exact. They differ in jitter, PIDs, split PES headers or where PES packets begin.
- If both takes lose packets in one picture, on different tracks, the export keeps one of the two and warns.
- After a takeover by RTMP, a viewer cannot tell from the timestamps that it lacks the predecessor's last pictures. It plays on, and may show a flawed picture until the next keyframe.
