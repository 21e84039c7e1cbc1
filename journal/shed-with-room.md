# Shed with room to spare

**Problem.** A second origin with the same key ran for 40 s. Long after it had gone, several viewers of 20 still had no picture, and
were told that upload was short. It was 1.8 times the stream.

All runs are of real processes on one busy 32-core machine, with the audit's network (uplinks of 1 to 8 Mbit/s, `--delay-ms 1800`), each
viewer with `--trace`. The rival knew one tracker of two.

| | Viewers of 20 that play, 38 s after the rival has gone |
| --- | --- |
| b8c97ae | 13, 14 |
| Nobody is shed who can give more than it takes | 15, 19, 20 |
| **A contradiction between two runs convicts nobody** | 20, 20, 20, and the last skip within 5 s of its going |

**Cause.** Births rise with numbers, so a claimed row whose header says otherwise convicted its sender. That is true within a run. But
the rival's numbers lay thousands above the first origin's, with the same births, and honest viewers passed on both. They banned each other
for a day, up to 18 of 19 each. Whoever had too few neighbors left saw its lanes sold out, and was shed.

Each run counts its segments from the clock's milliseconds, so two runs stay as far apart as they began. Now only numbers within
1,000 of each other convict. Others still raise the alarm, and are dropped. Origins that begin within a second of each other were [covered later](bugs/twin-origins-ban-viewers.md).

**Not chosen.** Pardoning everybody at each new run misses the case in which the *first* origin goes. A shorter ban still bans honest hosts.

**Wrong guess.** The first traces showed the strongest uplinks waiting, each with only its home lane, so we blamed `Admission`. The rule
against that seemed to help, and was removed.

**The checker.** Promise 3 misses a long wait in a short stretch or a declared overload. So the lab now reports `waited_with_room_s`, and
any fails a sweep, a story or the scoreboard. The simulator has no rival origin, so it would not have found this one.
