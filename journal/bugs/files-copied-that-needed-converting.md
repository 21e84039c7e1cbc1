# Ordinary files aired mute, garbled, sideways, or with what was cut off

**How it showed.** AAC in 5.1(side) was mute. An FLV that changed its size was garbage from there on. A phone's video lay on its side. 3.5 s that an edit list hid were published. A WebM of varying frame rate kept 82 of 230 pictures. Sound that began 3 s before the picture was lost. A TS whose second language began at 9 s was refused.

**Cause.** A track was copied if MPEG-TS knows its codec, but the container held more that a player needs. The conversion let FFmpeg guess a frame rate. The probe read only 5 s.

**Fix.** `survey_file` finds what only the container says, and such a track is converted, with its own timestamps. MP4, MOV and FLV are read through, since only their packets show edit lists and new headers. A TS is probed until every audio track has shown a frame; `-fflags nobuffer` keeps that out of memory. Early sound gets black pictures. We rejected moving it behind the first keyframe, because viewers would get seconds of audio that is already due.

**Test.** `product.files_as_shown`. All its cases fail without the fix.

**Found by** the check of inputs and ladders.

**Cost.** Such a file goes on air after one read of it, and needs CPU for x264 where it used to be copied. An FLV that only repeats its header is converted too, since ffprobe does not show the header's bytes.

**What is left.** A named pipe cannot be surveyed. Sound that comes before the first keyframe of a live input or of a TS file is still dropped.

**Wrong guesses.** With its own timestamps, x264 names 90 kHz as its frame rate, and an MP4 export then hid the last picture. We first blamed `-fps_mode vfr`. The muxer's wait of 2 s for the first picture passed a test with 1 s of early sound, and failed the reproduction's 3 s.
