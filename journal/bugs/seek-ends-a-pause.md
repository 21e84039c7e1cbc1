# A seek while paused started playback

**Found by** the check of the screens.

**How it showed.** A fan paused and sought, and the video played. The same check found that ↑ and ↓ did nothing unless the picture itself had the focus, and that a player under 352 px wide lost its full-screen button behind live.

**Cause.** A paused player decodes nothing, so a seek had to play in order to show where it had landed.

**Fix.** The player runs in silence until it has a picture of the new place, and stops again. Only a seek to live ends a pause. The arrows work on the player's buttons too, and anywhere on a page that cannot scroll. A narrow player drops its buttons for 10 s, since it has the timeline.

**Test.** `product.page_controls`.
