# One copier for runs and spares

## The problem

Spares had a protocol of their own beside the segments' Copier: questions and answers about files and byte ranges, with its own pacing, its own
notion of "behind" and its own rules for leaving. It copied bytes, so it passed rot on and never repaired it. And it could not tell a partner that
was finishing the event from one that had started since and read the next event's input. So the server that had ended an event said "ending" for two minutes
whenever the standby came back while the encoder still sent.

## Options

| Option | Verdict |
| --- | --- |
| Spares in the member's own Copier, on its links | No. Receipts and "level" go by the highest number, and a segment would wait behind up to 8 MB of spares. |
| Copies in new chunks, as segments' copies are | No. Marks, thinning and prunes go by a file's name, which would then differ between servers. |
| **A second instance of the Copier, on its own links** | Chosen. Each writer gets a range of numbers from its salt. A copy carries its file and offset, so writing it needs no state, and the same write repairs a rotten record. |

The Copier needed three changes: 8-byte numbers on the link, a file's mark as a note that is sent once, and the latest writer first.

## Leaving

Each message says whether its sender is reading, ending or sealed. A server leaves when its partner holds what it offered after its seal, and it holds what
the partner offered after that one's seal. A partner that still says "reading" 2 s after the end has no part in it.

A seal is also stored, by the writer or by the next process on its disk. It fails nothing: a standby that is cut off at End looks like one that has died,
and the export of every event with a dead standby would fail. The export names it.

## Evidence

16 scripted reproductions on real processes held, on a machine at load 110, one run each. They include a disk that is replaced once health is good, a standby that is
away at End, and a day of three matches with random faults. The swap saved no lines: it removed 530 and added about as many, with the seal and the repair.
Spares still have marks of their own (`.held`, `.owed`), where runs have notes, so this is one copier but not yet one store.
