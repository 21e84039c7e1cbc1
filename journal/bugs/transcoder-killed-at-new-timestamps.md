# `--transcode` lost five pictures at each jump of the timestamps

**How it showed.** A playlist's next clip, new PIDs, or audio that began late each cost the transcoded rungs 4 or 5 pictures.

**Cause.** Each killed FFmpeg with the frames that it held.

**Fix.** New tables leave the transcoder running. New timestamps or a new PID start a successor while the old one finishes, as [a new size](transcoded-rungs-swapped.md) does.

**Test.** `Merging.TimestampsThatBeginAgain…` and `…ANewTrackDoesNotOvertake…`.

**Found by** the check of clients and connectors.

**What is left.** A jump that is not at a keyframe still pauses the rungs until the next one.
