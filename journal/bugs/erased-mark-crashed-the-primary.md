# An erased mark at the standby crashed the primary

**Found by** a test of the servers' limits, which filled each stored file with 0xff in turn.

**How it showed.** One `input/*.held` of 80 bytes read as 0xff on the standby's disk. At the next End the primary, whose disk was sound, died of SIGSEGV, and so did every export on that disk: 5 of 5 runs.

**Cause.** A mark was its 40 bytes twice, and an erased file is that too. It named cut 2^48 − 1, so the standby numbered its next cuts from 2^48, which the primary stored as 0.
`read_kept` began with `next = 0`, and so said that this file continued another. The editor then took the last of an empty list.

**Fix.** Each link of that chain:

- A mark has a checksum over its bytes and its name. One of format 4 is taken only if its numbers fit its name, which no constant byte does.
- All times and numbers from files and partners go through `fields.h`. That also ends the overflow that `kept_fuzzer` found in `mark_of`.
- A partner's message is refused if a number does not fit a record, or a cut does not lie in its file. A spool's mark on the link for segments had indexed past the table of extensions.
- `next` is optional, and files that format 4 numbered out of range number no others, so a folder that was hit exports again.

**Not done.** The End's trial export still runs in the server's process.

**Tests.** `DamagedFile.*`, `PartnersNumbers.*`, `Kept.FilesThatFormatFourNumberedOutOfRange…`.

**Cost.** One SipHash of about 80 bytes for each mark that is read or written. The partners' protocol is version 9.
