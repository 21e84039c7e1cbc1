# `check` passed a UDP port that is used twice

**Found by** the check of the operator's tools.

**How it showed.** `check broadcast --input srt://0.0.0.0:7700` said that the settings were good, and the start failed. So did `watch` and `relay` with an `--events` file that cannot be written.

**Cause.** A role listed only its TCP ports, and those two roles listed no files.

**Fix.** Each listed port has its protocol, and both roles list the file.

**Still open.** `check` passes `--transcode` without FFmpeg, a `--control` address of another machine, and a `--web-url`, `--fallback` or `--safety-net` without a scheme.

**Test.** `product.check`.
