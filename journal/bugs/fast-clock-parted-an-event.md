# One fast clock parted an event, and the export of its second half exited 0

**Found by** the check of the operator's tools.

**How it showed.** Both servers were restarted in mid-event, one with its clock an hour fast. The End named recording 2, which had 120 of 240 pictures.

**Cause.** A server's own tracker confirmed its wall clock, so the event clock leapt. The archive took the leap for a break of over 30 minutes.

**Fix.** Partners that disagree go by the earlier clock, unless the disk refutes it. That is not enough, since the fast one may start first. So a new term also keeps the recording of the API's event, through a gap of up to 15 hours, which covers every time zone.

**Not chosen.** Letting the API's id decide always. The manual lets a long break part a rehearsal from the final, and that still holds on a lone server, within one term, and overnight.

**Cost.** A pair that is restarted between a rehearsal and a final on one day, without an End, has both in one recording.

**A lone server** that restarted with its clock over 30 minutes fast left the bytes of such a break. Each run now notes its boot, and the next run of that boot subtracts the clock's leap from the break. A virtual machine whose time since boot stands still in a pause so keeps one recording through a long break.

**What is left.** After a reboot nothing tells the two apart, and the export only names the other part. Keeping the recording for 15 hours, as a pair does, would join the rehearsal and the final of a laptop that was shut down between them. A viewer's word would let a stranger hold the event clock back.

**Test.** `Numbered.ASuccessorWhoseClock…`, `Partners.GoByTheEarlier…`, `product.fast_clock`. `Numbered.KnownIssueALoneServerThatReboots…` is expected to fail.
