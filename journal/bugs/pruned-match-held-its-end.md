# A repeated End of a pruned match stayed 202

**Found by** the check of the recording.

**How it showed.** A match that had only been spooled was pruned. Its End then named the hole "the archive is empty".

**Cause.** Any failure to open the event counted as a hole.

**Fix.** An event that cannot be opened has no hole if retention has reached it: a segment of it or of a later event is pruned, or all of its spool has made room. A lost spool is still a hole.

**Test.** `SpooledEvent.ItsEndHas…`.
