# An edge had no room for another's death

**Found by.** The check of the arena and of promise 3. It caused three quarters of the arena's violations.

**How it showed.** One of two edges died in a crowd, and up to 16 of 88 pages broke promise 3, mostly phones that had no other source.

**Cause.** Loans could fill 72% of the uplink, and HTTP streams got 35% beside them. Each keyframe then queued for over a second, and the edge dropped what had waited 900 ms.

**Fix.** Lasting use may take 48% instead of 60%, and loans stop at 58%, so that loans and streams together stay under the line. With one quality they still stop at 72%, since nobody can step down there. Joiners also begin in the lowest rung.

| Eight simulated seeds | Violations | Mean kbit/s |
| --- | --- | --- |
| Before | 54 | 1,129 |
| The page's new rules | 7 | 763 |
| With that, the lower shares | **2** | 784 |
| With both, captives' repairs go as live packets | 2 | 782 |
| With those three, captives' pushes live 2.5 s longer | 13 | 779 |

The last two were left out. On eight fresh seeds, 38 violations became 0.

**Cost.** An edge lends a fifth less, so its dependents step down a rung sooner. It admits as many viewers as before.

**Test.** `Pages.KeepTheirPictureWhenOneOfTwoEdgesDiesInACrowd`.
