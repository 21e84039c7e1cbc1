# A standby left at the End without waiting for its own input

**Found by.** A test of the recording's new rules.

**How it showed.** The standby's `mixcast-ingest` hung, and the primary's line failed for the last 5 s. End was 200, and both exports exited 0 with 150 of 300 pictures.

**Cause.** The standby was dismissed once both archives were whole, whether or not its input was closed. A mark would not have sufficed either: it was a moment, and the primary's video ran on through that.
By reading, a server with partners also left no mark of input that its spool had been unable to write.

**Fix.** It stays until its input is closed, and gives a hung process 5 s, since the primary waits only 10. In a pair, such a mark reaches from the last cut to the End. So does that of input which the disk has refused.
End was then still 200, since its trial export had run before the mark. Where there is any mark, the trial is repeated once the server has finished.

**Test.** "is named by a primary that did not get it" in `product.lost_input`, and `UnkeptInput.*`.

**Cost.** Beside a hung standby's input, End is 202 unless the primary's video runs on until the End. Nothing shows that the standby had no more.
