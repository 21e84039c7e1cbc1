# A desk that lost its mates stood for 9 s

**Found by** a test of the clients, on real viewers. No release had it.

**How it showed.** Half of an office's desks could no longer reach the others, and kept the internet. A third of those stood for 8.4 to 9.2 s, in 5 of 5 runs.

**Cause.** A desk in a crowd keeps no link to the outside. While a viewer hears nobody at all, it suspects no supplier, since its own line may be down. So its lanes looked supplied until the links timed out after 4 s.

**Fix.** A viewer that has heard no mate for 0.8 s is in no crowd. It dials its edge, and once that answers, the mates are suspected as usual.

**Test.** `Sites.ADeskWhoseMatesAllDieTurnsToTheEdge`. On real viewers the desks now stand for 0.4 to 0.9 s, and miss nothing (one run).
