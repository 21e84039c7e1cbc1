# Recording every input whole

## The problem

A standby kept only the input that did not look like anything published, with 32 frames on either side, and offered it to its partner only once the archive
had gone past it, at 4 Mbit/s. So a wrong match deleted the only copy of a moment. And both servers could report good health while 20 s of a show were on
one disk. When that disk was then replaced, both exports succeeded without those seconds.

## What was chosen

**By position, and never by content.** Each cut has its offset in its take, and so has each segment. A cut is written unless the same process has stored
those offsets within 0.4 s. That replaced 305 lines of matching by one interval set.

| Option | Disk for each server of a pair | Verdict |
| --- | --- | --- |
| Every process writes all of its input | 3 times the stream, and twice for a lone origin | The simplest, but an origin's segments already are its input. |
| **All that its own segments lack** | Twice the stream, and once for a lone origin | Chosen. |
| By likeness, as before | Once | Loses data when the match is wrong. |

**Files are copied while they grow.** The old question listed every file that the asker had, eight times a second. At 100 GB that would be 5 Mbit/s of
lists. Now the answering side offers only what has changed on that link, and the asker fetches the newest first.

**A full disk was the risk.** A disk that held an event before would now fill twice as fast, with input that is almost all redundant. So with `--keep-mb`,
or under 1 GB free, a file is removed if the export's own editor finds the segments unbroken for 8 s on either side and takes nothing from it. A file counts
as closed only once its writer's next file is here: a partner that is cut off may still be adding the part that matters.

For the same reason a lost file fails an export only near a gap, or where it reaches over 1 s beyond the segments.

## What went wrong on the way

- An input that fell 20 s behind had been deleted by likeness, and was now exported twice, because two takes were tied by their median skew. They are now
  tied where they are within 8 s, or at any skew under half of what they share if their timestamps are equal.
- The simulator's checker was first given whole inputs without take ids, and 21 of 1,000 harsh schedules repeated frames. The joiner took those inputs for the
  scraps of format 3. With take ids, as the program writes them, none did in 500 of those seeds, which had had 17 of the 21.

## Evidence

On real processes and a busy machine, one run each: after 20 s that only the standby had read, its disk was replaced as soon as both servers reported
good health, and the scripted check held. With the origin's input 3 s late and the standby cut off just before End, the export was 11 frames short, and
had been 3 s short. The cost of the extra syncs on a slow disk has not been measured.

A standby that is cut off at End still looks like one that has stopped. The export says from when on it has no standby's input, and succeeds.
