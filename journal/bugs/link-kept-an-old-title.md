# The link kept the title of a rehearsal

**Found by** a trial of the control room.

**How it showed.** After a rename, the link to share still ended in `?title=Secret%20rehearsal`.

**Cause.** The link was made once, from `--title`.

**Fix.** A renamed event's link has no title. Putting in the new one would change the link with every match.

**Test.** `product.room_forms`.
