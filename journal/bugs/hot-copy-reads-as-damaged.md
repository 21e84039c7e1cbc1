# A copy of a running server's folder may read as damaged

**Found by** a review of the exports, by reading. **Open, and not reproduced.**

**How it would show.** After such a copy is restored, an export fails on "damaged" kept input until the scrubber reaches the file. The partner's export works.

**Cause.** The copy can take a kept chunk before its `.held` file, which then names cuts that the chunk lacks. `take_stock` trusts that file, so it never asks the partner for the tail.

**Tried.** Nothing. `take_stock` could go by what each writer's last chunk really holds.

**Test.** None.
