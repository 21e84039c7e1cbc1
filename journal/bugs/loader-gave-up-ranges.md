# One failed range request turned ranges off for good

**Found by.** A review of the code.

**How it showed.** Each late segment was then fetched whole.

**Cause.** The flag was set and never reset.

**Fix.** Ranges rest for 10 s, which doubles with each failure in a row.

**Test.** `product.loader_parts`: "only the missing bytes…".
