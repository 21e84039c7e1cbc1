# Being offline stopped the page for good, and the safety net could fill its memory

**How it showed.** After 15 s offline the page said "Something went wrong", and never tried again. A packed answer of 1 MB from the safety net made a tab hold a gigabyte.

**Cause.** A viewer whose files could not be fetched sent no status, so the route never moved on. The net's answers were read whole.

**Fix.** A broken viewer is a way that has failed: the next is tried a second later. The page reads 300 kB of an answer at most.

**Test.** `product.page_parts`: "a viewer that could not be loaded is tried again", and "the page reads only as much of the safety net's answer as it can use".

**Found by** an outside review.

**Cost.** None known.
