# An HLS input lost sound

**Found by.** A test with ordinary packagers.

**How it showed.** 35 of 891 frames were gone where PES packets spanned two segments. When the highest variant stopped, all further sound was gone, though the others had it. Languages other than 26 lost their names.

**Cause.** Every stream was flushed at a segment's end. Only the highest variant's sound was read. The table of languages was short.

**Fix.** Sound is not flushed. `SoundChoice` takes the highest variant's that has any at the time, and drops what a late one repeats. The table has all of ISO 639-1.

**Test.** `HlsFrames.OfSound*`, `HlsLanguage.*`.

**Cost.** Every variant's sound is parsed, and waits with the frames. A picture that spans two segments still loses its rest.
