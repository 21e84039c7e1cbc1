# MP4 and MKV keep the first pixel shape (open)

**Found by** the check of the clients and connectors.

**How it showed.** After an anamorphic opening, video with square pixels is shown stretched by FFmpeg and Chromium. The export exits 0. A `.ts` is right.

**Cause.** FFmpeg copies the first picture's shape into the container, and players prefer that to each SPS. A plain `ffmpeg -c copy` does the same.

**Fix.** None; there was no time. `-aspect` would only choose another single shape. To notice the change, the export must read the SPS's VUI, which `VideoFormat` lacks; it must then leave the shape out of the container. Until then, export a `.ts`, or each part by itself.

**Test.** `pixel_shape_test.mjs`, expected to fail.
