# The archive

**Problem.** Every segment is synced before its first push, so the disk is on the path of every frame, 30 times a second.
And a restart must tell a write that was torn, which it may cut off, from damage to what was published, which it must not hide.

## Making a commit fast

`build/bench/archive_bench`: 300 commits at the pace of frames, from when the frame is due until `fdatasync` returns.
A shared 32-core AMD EPYC VM, ext4 without a journal on a virtual disk. Both variants are in the commit "host: tests of
cutting, the archive, playout and the loop". Every run is shown, in ms.

| | median | 99th percentile |
| --- | --- | --- |
| Append | 1.45, 1.18, 1.42, 1.35 | 3.0, 3.5, 7.0, 4.2 |
| **Overwrite zeros written ahead** | 1.12, 0.99, 0.91, 0.82 | 5.2, 5.8, 5.1, 4.4 |
| Append, while 1,000 other files grow | 1.06, 2.42 | 9.1, 15.2 |
| Zeros, while 1,000 other files grow | 1.14, 1.00 | 9.6, 8.4 |

We built the zeros first, expecting a sync that changes no metadata to have a much shorter tail. It won 0.4 ms at the
median and nothing clear at the tail. It also writes every byte twice, and on a disk of 1 MiB/s each 512 KiB of zeros
would hold up the stream for half a second. We took it out.

Then a real disk of 20 operations a second, with a journal, [broke promise 3](real-machines.md): a sync took 500 ms after
an append or `fallocate`, and 100 to 200 ms over zeros. So they are back, in the commit that would grow the file anyway.
The price is as feared: at 1 MiB/s the 99th percentile of decode age rose from 427 to 995 ms, and a disk needs twice the stream's rate.
The zeros once made a commit fail on a disk that still had room for its records; now it is written again without them.

The sync runs on a thread of its own. What gathers during one sync shares the next, so a disk that takes 400 ms a sync
adds age but does not fall behind: with `strace` adding that delay, 8 s of ffmpeg's video took 23 syncs instead of 250,
and a viewer skipped nothing. SQLite would give the same safety, but recovery here is about a hundred lines,
and pruning is removing a file.

## Torn or damaged

"Stop at the first bad record" silently drops all that follows a flipped bit. "A good record after a bad one means
damage" cries wolf after a power cut, since the pages of one commit reach the disk in any order. So the first record of
each commit is marked. A marked record proves that all before it had been synced, and a hole before it is damage: the
origin warns and leaves it, and `archive list` and `export` give all that can be read, then fail. Any other hole is cut off, with a warning.

**Known limit.** Damage inside the very last commit looks like a torn write, and is cut off as one.

## Media that looks like a record

Past a hole the reader searches for the next record, and so through media. The first format guarded a record by a CRC that began from its offset.
The fuzzer learned that CRC in 19 minutes, put a record into a segment's media, damaged the header before it, and had the forgery read back.

| Option | |
| --- | --- |
| Escape the magic in media, as H.264 does | A forgery is then one damaged byte away from a record. |
| LevelDB's log: fixed blocks, and search only at their starts | Needs no secret, but fragments every record, and damage takes the rest of a block with it. |
| **A keyed tag: SipHash under a random salt for each chunk** | Four more bytes a record. A forger has one chance in 2^64. |

The salt is in the file's name, where no damage to the file reaches it. New chunks have a new extension, since an older program would take them for
torn writes and cut them off. Old chunks are read as before, and keep the old weakness.

## What may be deleted

`--keep-mb 10` held between 2.2 and 18.9 MB: it removed files of 16 MiB, every 10 s. Now a chunk is a 32nd of the allowance, pruning happens as each
fills, and the error is always on the side of keeping. `--oldest-gives-way` uses the same chunks, with the disk's size as the allowance.

## How it is tested

`tests/archive/archive_test.cpp` fails each write and sync of two runs in turn, lets a random part of the unsynced pages
survive, and restarts. That disk is a model: only cutting a real machine's power tests the real one.
