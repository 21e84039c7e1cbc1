# A file left out up to 2 s before its highest rung began

**Found by** the list of known issues, read against the promises.

**How it showed.** The export warned, exited 0, and had 50 of 75 pictures.

**Cause.** Players and editors take a file's size from its first picture, so no lower rung could stand in there.

| Option | Outcome |
| --- | --- |
| Fail the export | It would refuse a whole recording. |
| Copy the lower rung | FFmpeg and its like then scale the whole match down. |
| **Encode those pictures anew at full size** | Chosen. In H.264 they have parameter sets with an id of their own, and the file declares the highest rung's beside them. |

**Test.** `recording.OddEncoders.AFileHasEveryPictureAtFullSize…`, for H.264 and HEVC in three containers. Only FFmpeg has decoded the result.

**What a review found.** Behind the opening, the first open GOP did not decode, MPEG-2 failed, and the file took the lower rung's rounded pixel shape.
Nearly square pixels are now square.

**Open GOPs and MPEG-2** first got no opening, and only the warning. Now MPEG-2 has an encoder of its own, and the opening also replaces the pictures that are shown before an open keyframe.
Such a keyframe resets no decoder, so one drops what has a lower picture order count than the opening's last picture.

| Option for that | Outcome |
| --- | --- |
| Make the keyframe an IDR picture | Every slice header of the match would have to change. |
| **End the sequence** | Chosen for HEVC. FFmpeg's H.264 decoder was not expected to heed it. |
| **Give the opening counts far below zero** | Chosen for H.264. Only its SPS changes. The standard allows no such splice, and FFmpeg logs one complaint in 2 of 6 settings, but every picture of the highest rung is exact. |

`recording.OddEncoders.AFileHasEveryPictureThough…` shows both. MPEG-4 part 2, VVC and the like still get only the warning.

**What a second review found.** The opening left more reference frames than the highest rung's SPS allowed, so with intra-refresh or open GOPs Chromium gave up at the splice. It now has one.
`recording.OddEncoders.AnEnlargedOpeningLeavesNoMore…` decodes as strictly. **Still open:** a strict decoder also fails at an open GOP with a B-pyramid, as it did without an opening.

**Cost.** Such an export needs FFmpeg with x264 or x265, also for a `.ts`. Without it, it writes the rest and fails.

**Since replaced** by [one rule for all that cannot be copied](../encoding-anew.md).
