# `--oldest-gives-way` removed a seventh chunk

**Found by** the check of the recording.

**How it showed.** On a disk that shows freed room late, seven chunks went where the specification allows six.

**Cause.** The bound was six times the largest chunk, and six smaller ones stay just under it.

**Fix.** The bound counts what the next removal may take.

**Test.** `FreedRoom.SixChunksGoAtMost…`.
