# One log for all input that waits

## The problem

Input is promised to be on disk within 0.4 s. It waited for longer in five places: SRT's spool, the transcoder's hold, the pipe, a doubt about its date, and whatever a stop had no time to read.
Only the transcoder's share was logged. If `mixcast-ingest` alone crashed, its successor deleted that log, and 0.83 s were lost without a word.

## What was chosen

Every packet and mark is added to one log as it enters the spool, before any of those waits (`RollingLog`). Whoever comes next adopts what the log has beyond the origin's last packet:
the export, the next start, or the running origin, to which a new `mixcast-ingest` replays it. One function finds that place for all three (`rest_of_log`).

| Question | Options | Choice |
| --- | --- | --- |
| Who writes | The thread that reads the encoder; or one of its own | Its own, every 125 ms. A slow disk must not make UDP or SRT lose packets. So after most crashes the log is *behind* the archive. |
| When to sync | Always; or only while the origin has yet to take some of it | The latter. Always would add eight syncs a second to the archive's, and write every byte twice. Files that are removed within seconds need not reach the disk. |
| How to find the place | By offsets; or by content | By content. The transcoder adds bytes and the origin leaves some out, so offsets need a second, durable record. And the logs of 2f768ab7 can only be read by content, so there is one reader for both. |
| A crash of `mixcast-ingest` | Adopt into the spool; or replay through the pipe | Replay. The take goes on, so spooled cuts would claim offsets that later input gets too. Viewers also get the video. |

## What went wrong on the way

- **A still matches itself.** A standby may have shifted its timestamps, so the old reader accepted a picture that fitted in one place under any shift. With a log that is usually behind, the true place is missing,
  and an earlier picture of a still can be that one place. A shifted match now counts only if the picture is unique in the archive's end too.
- **A clip that is sent twice matches its first time.** The marks divide the log by connection, and the search stops at the latest one that the origin had reached.
- **An origin that had read only the mark lost the whole connection.** A test that cut the stream at every packet found that, and so did the first run on real processes. A mark is now a place to match, like a picture.
- **A backlog of 110 MB exported whole after a crash, and not at all after the next start.** It had been moved into one spool file, which was too large to read. The old log was never large, and only a run with a real backlog showed it.
- **An End within a second of the crash** would have closed the input before the restart. A crashed `mixcast-ingest` now counts as paused.

## Evidence

On real processes, with `--transcode` and 12 pictures a second, a kill of `mixcast-ingest` cost 0.83 s before and 0.00 s now (one run).
`product.received_input` covers a crash of the server before it has stored anything, a crash of `mixcast-ingest` just before End, a stop with a backlog, and a log that 2f768ab7 left.
In 28 kills of either process at random moments, with and without `--transcode` or a pause of the origin, the export lacked 0 to 5 pictures of 30 a second, and repeated none. A picture that the kill cut short stays the last, as before.
Power cuts were not tried, apart from a unit test of a log with unwritten pages.

## What it does not cover

The first two were [taken up later](input-that-is-lost.md).

- Plain stdin does not pass through `mixcast-ingest`. A crash just after a stall can still cost the second whose date is in doubt.
- The spool holds 128 MB, and then makes the encoder wait. An adoption reads the log into memory, so it needs some bound.
- The log has no checksums.
