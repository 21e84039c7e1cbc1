# Exports had another rung or language, or lacked pictures, and exited 0

**Found by** the checks of the recording, the inputs and the operator's tools.

**How it showed.** A file fell to the lowest rung when a backup encoder listed that first, and lacked the time in which the top rung stood. `--rung` gave another rung after a restart, and passed holes of 2 s.
A site lost a keyframe interval at a reconnect, left out a late language, or had English in the French track. With FFmpeg 6.1 every MP4 failed.

**Cause.** Files, `--rung` and `--site` each had a path of their own. They borrowed the live code, which must decide at once, and judged the event by five keyframes or one chunk. None counted what it wrote.

**Fix.** `Remux` reads the whole recording first. It groups the pictures, tells each group's rung (`Lineups`), chooses each track's groups (`Reel`), and finds holes by timestamps. Every later reading is counted against that plan, and FFmpeg's file is read back.
A transcoded ladder carries its names in its PMT. That was chosen over a field in the archive, since it needs no new format and reaches partners and rewind by itself. An encoder's ladder must pass byte for byte, so its names stay in `rung-names`, which is now read for each moment.

**Cost.** An MP4 reads the archive three times instead of two, and `--rung` on stdout twice instead of once. That was not timed.

**Tests.** `recording.ChangingEvent.*`, and `recording.RungExport.*`.

**Wrong guess.** Comparing the time spans of groups seemed enough to find holes. With B-frames, a still falls into another group than in a rung without them, so each picture's time is kept.
