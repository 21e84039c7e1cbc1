# A seek while paused starts playback

**Found** during the fixes of the watch page. **Open.**

**How it shows.** A fan pauses and seeks, and the video plays.

**Cause.** Not recorded.

**Tried.** Nothing.

**Test.** None.
