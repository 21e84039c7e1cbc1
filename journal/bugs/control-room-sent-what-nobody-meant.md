# The control room stored a wrong start, and copied a replaced key

**How it showed.** A year of five digits erased the start, or stored an earlier keystroke's. Text typed during a slow Save was never sent, and a refused title stayed as if it were live. *Copy* just after *New stream key* gave the old key, and failed in silence without a clipboard.

**Cause.** The form kept a second copy of its values, which an exception left stale and a Save cleared whole. A status that was asked for before a change was shown after it.

**Fix.** Save reads the fields themselves, and the date has a range. A field shows the stored value again unless it was changed meanwhile. An answer that overlapped a change is asked for again. A key's *Copy* is disabled until its row has the new key.

**Test.** `product.room_forms`.

**Found by** the use of the screens as an organizer.
