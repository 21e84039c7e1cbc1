# An encoder that runs on at a cut-off server fails the next match's export

**Found by** the check of events across faults. It is **open**.

**How it showed.** One server is cut off in match 1, and its encoder runs on. Its partner ends match 1 and records match 2 alone. End answers 200, and the export has 45 of 45 frames. Once the cut heals, the export exits 1 with "only the servers' clocks join two versions", and a repeated End answers 202. If the primary was cut off, the export also had only 34 frames. It showed in 11 of 11 runs, and not when the encoder stopped before End 1.

**Cause.** The joiner knows no events. It takes the overrun of match 1 and all of match 2 for two encoders' versions of one show. The first guess blamed the spool alone. Removing the spool from copies of the archives showed two cases:

- A cut-off standby's spool. Without it the export exits 0. `sequence_of` doubts the change from the spool to match 2.
- A cut-off primary's stored run. Removing the spool changes nothing. `doubt_left_out` doubts all of it that match 2 covers. Where match 2 stopped, `decodable` went back to the overrun's last keyframe, and dropped match 2 from there on.

**Fix.** None. One was tried in `decodable`: a shot that has run on since before an End waits for its next keyframe, and does not go back over the run which follows that End. The export then had 45 frames in 3 of 3 runs, but still exited 1.

**What is open.** Both the doubt and the dropped frames. Nothing is gone from the disk: `--segments` with match 2's numbers exits 0 with all of it. Two ways to end the doubt were weighed and not built:

- Drop the doubts about such a shot. The overrun fills any pause in match 2, and only the doubt tells of that.
- Leave the overrun out of a later event's reading. With two encoders that run all day, it is true video of match 2, and may have what the partner lacks. That would be lost without a word.

A whole fix has to tell the joiner which event each log belongs to, spools included.

**Test.** `RunOn.*` in `tests/recording/run_on_test.cpp`. The doubt and the dropped frames are expected failures. Any other hole, a greater loss or a change to match 1 fails the test.
