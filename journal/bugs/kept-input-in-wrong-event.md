# Kept input went to the wrong event, or to none

**How it showed.** Five exports succeeded wrongly. The kept second half of a semifinal came as the final's beginning. A rehearsal that had only been kept a week before came in front of the final.
A rehearsal that nobody had ended held the final's kept opening. `--event last` on a standby lacked the show's last 10 s, which only that server had got. And `--from` and `--to` did not cut inside kept input.

**Cause.** Events were made of segments, and kept input was added to them afterwards, case by case. An end named only a segment, so nothing said which kept input lay before it.

**Fix.** One walk through clips and kept input, in the order in which they play, puts each in one event. A range is two places in that order. With each end a server notes
the time. A second tester found that the partner lacked that note, so it is copied like the end; and that a long kept stretch was still noted as a break, which moved numbers.

**Test.** `Kept.WhatCameBeforeTheEnd*`, `Kept.AShowThatWasOnlyKept*`, `Kept.AnEventThatNobodyEnded*` `Kept.TimesCutKeptInput*`, `Kept.ALongStretch*` and `product.standby_health`.

**Found by.** An independent tester.

**Cost.** One more empty file, and its sync, for each end. Not measured.
