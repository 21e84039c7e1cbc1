# A folder says what it is

Four bugs had one shape: a reader believed a folder. An erased mark passed for a number, a backup for a crash, a newer folder for an older one, and a long break for an end. These are the choices behind their fixes. None was a matter of speed, and nothing was timed.

## Damage

| Option | Verdict |
| --- | --- |
| Everything twice, as marks were | Catches a flipped bit, and no erasure. It stays only in `newest`, whose decimal digits no constant byte gives. |
| A range on every number | Ends the crashes, and leaves a flipped bit in range as a wrong answer. Taken, for partners and for files of earlier formats. |
| A checksum behind the old content | Taken. The old readers' fields stay where they were, and no file needs more blocks, so a full disk still takes the write. |
| Refuse to start on any damaged file | Each of these files may also be missing, and the code copes with that. So damaged counts as missing. The settings are the exception: without them a replaced stream key would be valid again. |

Text without a checksum must pass, since earlier versions wrote none. So damage to the label makes a new line look old, with the sum as one more word. The first test of every bit found that in `rung-names`, where `small #b003…` became a rung `small!#b003…`. Names are now checked too.

`DamagedFile` harms each file of four folders in six ways. With the marks mended it found one more fault: a label `ahead/take` that was cut short dated the log in 1970, and the export of event 1 then had event 3's last seconds.

## The format

An earlier program refuses only a chunk whose name it cannot read.

| Option | Verdict |
| --- | --- |
| An empty chunk with an unreadable name | An export reads only the chunks near its event, so it takes two such files, one among the spools. Every script that lists `*.chunk` would meet them. |
| `incomplete`, which formats 2 to 4 heed | It fails no export of a standalone origin, and a start with partners removes it. |
| Rename all chunks at the first start | The index, partners' spool names and backups that are added to all go by those names. |
| New chunks are of format 5 | Taken. An earlier release still exports the events that it recorded itself. It misses only a `T.copied` about one of those. |

A spool file's format travels between partners in two bits of a field, which formats 1 to 4 had filled. It now has three, so a mark's span is at most 120 hours for 240, and the messages have new kinds: an old partner would otherwise have stored marks for files that never were.

## A copy

| Option | Verdict |
| --- | --- |
| A copy is in doubt unless its last run has a stop | A start and a stop without input leave no such marker, so a crash would taint every later copy. A copy from a restarted, idle server would pass. It remains for format 4, which has no such word, with [one more sign](bugs/stopped-folder-passed-for-a-hot-copy.md). |
| A file that exists while the server runs | A backup that is added to never learns of its removal. |
| A word in `newest` | Taken. That file is already the one that tells a copy, and is rewritten in place. |
| Let a tracker or a viewer settle the doubt | They know only of what was published, and a tracker may echo the restored server's own word. Not built. |
