# A source at a constant rate that had lost time was skipped for 6 s more

**How it showed.** After one pause of such a source, viewers skipped a further 5.6 to 7.5 s.

**Cause.** Its keyframes set it back just as they do a backlog, so it got [the same patience](backlog-on-a-narrow-line.md).

**Fix.** That patience is only for input whose bytes come faster than usual.

**Test.** `InputDater.ASourceAtAConstantRate...`.

**Found by.** An independent tester.

**Cost.** A backlog on a line under 1.12 times the bitrate can still pass for live.

That test has been seen to fail with the fix taken out.
