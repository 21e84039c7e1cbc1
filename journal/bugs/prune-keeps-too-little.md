# `archive prune` kept too little beside a running origin

**How it showed.** `--keep-mb 2` left 1.7 of 3 MB.

**Cause.** It added up the sizes of the files, and an open chunk has up to 512 KiB of zeros ahead of its records.

**Fix.** The command leaves out the zeros at the end of each chunk that may be open.

**Test.** `ServersFiles.PruningBesideTheServerKeepsAllThatItSays`.

**Found by.** An independent tester.

**Cost.** Not measured.
