# The control room told several small untruths

**Found by** the use of the control room on screen.

**How it showed.** Viewers who waited by HTTP counted as playing. A drained edge that had stopped looked as if it ran. An encoder with an old key pushed all other news out in 8 s. A photo or a GIF was refused in the API's terms, and a title of spaces was stored.

**Cause.** Each was a shortcut of its own: every HTTP viewer was added to `playing`, the table ignored `connected`, and a full list dropped its oldest notice.

**Fix.** HTTP viewers play only while there is input. The table says `gone`. A full list drops the oldest notice of its commonest kind. Merging equal kinds at once was rejected, since it would hide the first of two losses. An edge that dies without a drain still just leaves the table.

**Test.** `product.room_status` and `product.room_forms`.
