# Between events, the partner's state and a new start time were not shown

**Found by** the check of the screens.

**How it showed.** After an End, one server called its running partner "gone". Since servers rest after an event, it kept whatever it had said at the End, also when the partner died or came back. And a start time that was saved after a test stream stayed hidden for 15 minutes.

**Cause.** A resting server did not update the standby's line. Any video of the last 15 minutes meant that the show had begun.

**Fix.** The partners' states are updated during the rest. A new start time sets earlier video aside.

**Cost.** A restart within those 15 minutes hides the start again for the rest of them, since the archive's last video then counts.

**Test.** `product.room_status` and `product.page_status`.
