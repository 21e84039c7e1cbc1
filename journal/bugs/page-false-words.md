# The page said "ended" through the next event, and "Live" without a picture

**How it showed.** Opened after the rehearsal, it said "The event has ended" all through the final. It said "Live" over a `<video>` that a media key had paused, and over MPEG-2. With HEVC a spinner turned for ever.

**Cause.** It stopped asking at the end. "Showing" meant that a picture had once been loaded.

**Fix.** It keeps asking, and joins again unless its site says that the event has ended. "Showing" is a picture in the last second. The browser's own pause is mirrored in the controls. After 8 s of video without a picture it says that it cannot play it, and keeps trying.

**Test.** `product.true_picture`: "a page that was opened after the rehearsal plays the final", "when the browser pauses the video, the page says so", and "a picture that cannot be decoded is not called live".

**Found by** an outside review.

**Cost.** A page that is left open after the end asks for `event.json` every 5 s or more, and calls the trackers once that site is gone.
