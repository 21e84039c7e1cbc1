# A lone origin stored its End at its partner's number

**How it showed.** A stayed up after End while B ran the next show. Later A ran two shows without `--partner`. Once they were a pair again, `--event N` succeeded with two or three shows. A week later, the two servers numbered the events differently.

**Cause.** A had noted the first number of B's show, which is in a later term. It took that for its own last segment, though it numbered below it, so it linked to that and ended there. Where it numbered above, B noted a break after that segment.

**Fix.** A run follows the highest number below its own, and ends at its own last, or a rival's. No break is noted inside an event that has an end.

**Still open.** Until it has caught up, `--event last` fails on A though it is whole. The note has no time, so B's show may be the later one.

**Test.** `Aging.ALoneShowNeither...` (with that expected failure) and `Aging.NorIsThatNumberABreak...` fail without it. In the tester's script all numbered exports are now right: at once, after 2 h and after a week.

**Found by** an independent tester. **Cost.** None.
