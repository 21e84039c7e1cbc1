# A file that changed its size lost every later picture

**Found by.** Trying the fault of an FLV with H.264 on another codec and container.

**How it showed.** An MP4 with HEVC that changes its size aired with none of its last 180 pictures right, and the export exited 0.

**Cause.** FFmpeg gives keyframes the parameter sets of the file's header. For HEVC it puts them after those in the stream, so the stale ones prevail.
For H.264 it does so in keyframes that have none, which spoils a file that announces its change only once, also in MPEG-TS.

**Fix.** The survey copies only the parameter sets out of each video track. If they change, and FFmpeg's would prevail, the track is converted.
Converting at any change was simpler, but broadcast H.264 changes its PPS often, repeats it, and is copied right. The cost is one more read of the file before it airs.

**Test.** `product.file_formats` has HEVC, H.264 and MPEG-2 in MP4, MKV and MPEG-TS, and says which of them may be converted.
