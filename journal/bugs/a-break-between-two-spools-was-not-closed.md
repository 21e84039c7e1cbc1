# An exported site froze for as long as the server had been down

**Found by** a test of the screens.

**How it showed.** A UDP encoder ran on while a lone server was down for 27 s. The site stood still for 28 s. Three tries with other timings closed the break up.

**Cause.** An export keeps a long step in the timestamps if nothing is missing there, as between slides. It judged that by consecutive numbers and continuity counters.
The last cuts of one process and the early sound of the next are numbered consecutively, and one counter in 16 goes on by chance. This was traced in a test, since the first folder was not kept.

**Fix.** The first clip of each spare is marked as following a break.

**Test.** `EarlySound.ItDoesNotHideTheTime…`, with twenty phases of the counter.

**Cost.** None known.
