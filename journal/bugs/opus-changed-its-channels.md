# An export lacked part of Opus that changed its channels

**Found by** the check of the clients and encoders.

**How it showed.** An encoder sent stereo Opus, and 5.1 after a reconnect. The MP4 had only the second part's sound, and the export failed.

**Cause.** Opus has its channels in the PMT, and exports kept a track's first entry. FFmpeg, too, keeps one layout for all of an input.

**Fix.** A `.ts` file and a site get a new PMT, and the site a discontinuity. For other files each layout is an input of its own, and FFmpeg merges them by time into one track of AAC.

**Tests.** `recording.ExportedSound.AnMp4HasAllOfOpusThatChangesItsChannels` and `TablesFollowOpusThatChangesItsChannels`.

**Wrong guess.** `ainterleave` seemed to keep its time base. The first fix had every sample, spread over 20 times as long.
