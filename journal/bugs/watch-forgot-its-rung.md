# The page of `mixcast watch` had no picture after a reload

**Found by** the check of the clients.

**How it showed.** After *Audio only* and a reload it had a spinner for good, with its menu on *Auto*.

**Cause.** The page and the program each kept the choice, and the page assumed `auto`.

**Fix.** The program alone keeps it, and tells it in `status.json`. The menu follows that, so it also shows `--rung` and another tab's choice.

**Test.** `product.page_memory`.
