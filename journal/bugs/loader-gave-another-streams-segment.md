# The loader handed over another stream's segment

**Found by.** A test of players, with real browsers.

**How it showed.** A fan of Spanish got English for good, once both had had the same sound. After a restart for another match or with `--program`, fans got that match or quality. Ads with the same file names were swapped.

**Cause.** One equal hash tied a folder to a track's number. A notice named no folder and no run, and each wrong segment renewed the proof.

**Fix.** A notice has a place, and a request must end with it. [The decision](../loader-ties.md) has the rule and its costs.

**Test.** The first six stories of `product.loader_parts`, and `Carrying.APlaceHasAll…`, `…EachRunNames…` and `…VariantsThatOnlyAQuery…`.
