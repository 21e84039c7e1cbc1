# Seeks landed far off, or could not cross a break

**Found by** the check of the clients, and that of the screens.

**How it showed.** With OBS's keyframe interval, seeks landed 5 s early. After a break of 14 s, every *Back 10 seconds* landed on the same picture.

**Cause.** Playback began at the keyframe. A target in a break always moved forward, and a break was guessed from the distance between keyframes.

**Fix.** The loader finds the keyframe before the target, and the player decodes from there unseen. A break is a gap between segments. A step back leaves its length out of the count.

**Cost.** A seek into a long keyframe interval waits for up to that much video before its picture.

**Test.** `product.rewind_timeline`.
