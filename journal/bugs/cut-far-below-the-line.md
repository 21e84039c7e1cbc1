# An origin cut its rate to a quarter of its line

**Showed.** In `Told/WrongUplink.TheOriginFindsOutWhatItsLineCarries/1`, an origin on a line of 10 Mbit/s slowed down to 2.5, and four viewers missed 2 s (simulated).

**Cause.** It [cuts to a low vote](../server-line.md), but to no less than 0.4 of the median. The full buffer dropped nearly all of three paths' packets, and the votes were 2.4, 2.5, 2.7, 6.7, 12.5, 13.2 and 26.3 Mbit/s.

**Fix.** The floor is two thirds of the votes' mean. What one path loses another gains, so the mean was 9.5 there, and 10.3, 10.6 and 17.9 in three other shuffles. No other share was tried.

**Test.** `ServerRate.PathsThatLoseNearlyAllDoNotSpeakForTheLine`. The story failed on 1 of 36 shuffles before, and on none after. That alone could be chance: the evidence is the votes.

**Cost.** One high vote can now raise the floor, so that the line needs a further cut. A vote counts only if it is below the present rate.

**Next.** The same trace has two echoes with over 127 losses, which were read as none because the count is taken as a signed byte. That can delay the first cut.
