# `addresses.txt` could be read while it was empty

**Found by** a review of the settings.

**How it showed.** A script that read the file during a change of the stream key could find it empty.

**Cause.** It was truncated and written in place.

**Fix.** It is written beside, and renamed.

**Test.** None: the window is too short for a test that fails reliably.
