# The export command on the screen gave another event

**Found by** a trial of the control room.

**How it showed.** After the next Begin, the command that was still shown exported that next event, with exit 0. A `--data` with a space was not quoted.

**Cause.** It said `--event last`, and was written before the recording's number was known.

**Fix.** It is written when the ledger closes the event, and names the recording, a quoted absolute folder and a file of its own. An event without video gets no command.

**Test.** `product.hints`.
