# An encoder that ran on failed the next match's export

**How it showed.** Match 1's encoder ran on at a cut-off server while the partner recorded match 2. After the cut healed, match 2's confirmed export failed, and could lack its last second.

**Cause.** The joiner knew no events. It took the overrun for a second encoder of match 2, and changed between the two by the clocks.

**Fix.** For `--event`, a scene loses its moments in each later event whose own video ran beside it for over 1 s without a tie. A gap there that it would have filled is a hole.
To drop every overrun was wrong: it can be all that an event has. To move it ahead of the next event would keep it in a whole export, but excerpts need births in order.

**Test.** `RunOn.*`.

**Cost.** An export without `--event` still fails at such a place. The earlier event's export may lack its remark that the input ran on.
