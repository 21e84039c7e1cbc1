# An answer of 202 passed for done, and a failed Save cleared the form

**Found by** the check of the ledger of events.

**How it showed.** `matchday.sh` went on when a server said `ended` with 202, although that server lacked the video. The control room was silent about a 202, called a 503 "not done", and dropped the typed title after one.

**Cause.** Both knew only success and failure. The form's fault came with the fix that resets a refused title.

**Fix.** The script repeats a request until it gets 200. At first it did so also for an event with `holes`, which would have stopped the day; now it names those, goes on, and exits with 1. The control room has a third outcome, unknown, which it tells of and which keeps the form.

**Test.** `product.hints` and `product.room_forms`.
