# Two origins that began within a second made honest viewers ban each other

**Showed.** Fourteen real viewers, and two lone origins with one key that began 20 or 300 ms apart: in 6 runs of 8 they made 3 to 23 bans of a day each.

**Cause.** A claimed header that contradicted a signed one convicted its sender, if their numbers were within 1,000. But both were signed.

**Fix.** Only what no origin can have sent convicts: a false row under the true header, or a true row under a false one. After any other contradiction the sender's claims are
not taken for 5 s. There was no ban in 8 runs, and viewers played no less. Two origins that begin in the same millisecond with the same input can still sign one header twice.

**Test.** `Assembling.NorForOneThatBeganWithinASecond`.

**Found by.** Reading.

**Cost.** A forger that makes up the rows too is no longer banned. It can spoil unproven segments every 5 s, which are fetched again.
In the three stories of a member that makes up numbers or rows, no real viewer froze for over 0.3 s. In `Forgers.OfHeadersAndRowsAlike...`, four that never stop spoil 269 segments at 40 viewers, who miss none (simulated).
