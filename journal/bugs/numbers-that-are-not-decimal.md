# Flags took "nan", and 010 for eight

**How it showed.** `ticket --valid-hours nan` printed a ticket. Every whole number with a leading zero was read as octal, so `--keep-mb 0100` kept 64 MB.

**Cause.** The parser's range check lets NaN through, and its numbers are C's.

**Fix.** All of `mixcast`'s flags with a range go through one check, which reads decimal numbers only.

**Test.** `TicketCommand.TakesOnlyDecimalNumbers`.

**Found by** an independent tester, and the developer who mended it.

**Cost.** None.
