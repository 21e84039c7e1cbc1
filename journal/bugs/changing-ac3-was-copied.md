# AC-3 that changed its format was copied into an MP4

**Found by.** A test with ordinary packagers.

**How it showed.** An ad had AC-3 in 5.1 at 44.1 kHz, and the show in stereo at 48 kHz. The MP4 had both in one track that described the first.

**Cause.** The export read the format of AAC, Opus and MPEG audio only.

**Fix.** It reads the sampling rate and the mode of AC-3 and E-AC-3 too, so such a track becomes AAC.

**Test.** `ExportedSound.Ac3ThatChanges…`.

**Cost.** A change of the LFE channel alone is not seen.
