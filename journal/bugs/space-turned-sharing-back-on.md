# The space bar turned a fan's upload back on

**How it showed.** A fan clicked sharing off, and pressed Space to pause. Upload went back on.

**Cause.** The switch kept the focus after the click.

**Fix.** It gives the focus up, unless the keyboard had put it there.

**Test.** `product.room_forms`.

**Found by** the use of the screens as a fan.
