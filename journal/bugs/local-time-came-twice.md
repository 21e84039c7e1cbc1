# An export could be an hour off when the clocks changed

**How it showed.** `--from` or `--to` with a local time in the hour that comes twice took one of the two in silence. A time that the clocks skip was moved by an hour.

**Cause.** `mktime` guesses.

**Fix.** A local time must name exactly one moment. If it names two, the error gives both in UTC.

**Test.** `ThreeEvents.ALocalTimeThatCameTwiceOrNeverIsRefused`.

**Found by.** An independent tester, as a suspicion.

**Cost.** Such times, and dates like 30 February, are now refused.
