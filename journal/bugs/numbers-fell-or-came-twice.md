# Numbers fell on a new machine, and two lone origins used the same ones

**How it showed.** A new machine with a clock 60 s slow published 37 segments below the last run's, though viewers were calling it. Two origins with
one key, started 0.3 s apart, gave 630 numbers to different bytes.

**Cause.** `broadcast`'s own tracker reads the same wall clock, and yet counted as a second host that confirms it. And an origin that knew that it had
lost counted on into its rival's numbers.

**Fix.** Unless the key is new, an origin that has only its own tracker's wall clock listens 2 s for viewers, who tell the last run's clock. An origin
that has lost takes no number until its rival has gone, and then begins a later run.

**Test.** `NewMachine.ItsSlowClockIsNotConfirmedByItsOwnTrackerWhileViewersKnowBetter` and
`Rivals.TheFirstUsesNoNumberUntilTheOtherHasGoneEvenIfTheTrackersForgetThatOne`.

**Found by** an outside review.

**Cost.** A `broadcast` that restarts without viewers or another tracker publishes 2 s later. Its input waits.
