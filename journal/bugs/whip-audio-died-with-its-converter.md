# WHIP's unconverted audio was thrown away

**Found by.** A reading of the code.

**How it showed.** If two FFmpegs in a row hung, the last audio was named as lost, and gone. If the first one *died*, no second was tried, and nothing was named.

**Cause.** The loss was judged by whether FFmpeg still ran, and not by what it had delivered.

**Fix.** It is judged by the Opus that has not come back. A second FFmpeg gets that in either case. If that fails too, the Opus is written to a file beside the archive, which the line of the loss names.
It does not go into the recording: a new track there would stop some viewers' players.

**Test.** `WhipSession.AndWhatOneThatDiesHasKept` and `AudioThatNoConverterDeliversIsSetAside`.

**Cost.** End is still 202 after two failures. Nothing removes that file.
