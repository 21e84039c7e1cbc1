# Can closed terms replace the mark `incomplete`?

An export fails for a broken chain, for a gap behind a term that its own disk has not closed, for a missing vouch, or for the archive-wide mark. The
aim is that each event proves itself without the mark. Before deleting it, the proof was run with and without it (simulated:
`mixcast-lab failover --harsh --count 5000 --seed 720000`, with the editor from before origin/join).

| Proof | Schedules with an export that succeeds and lacks a published frame |
| --- | --- |
| With the mark, at 014d2145 | 3 |
| With the mark, which etcd's confirmation now clears after a break | The same 3 |
| Without the mark | 198 |
| Without the mark, and no vouch while the disk lags or a copy is lacking | 5 |

- **The three** (720675, 721463, 724717) lose every disk that had the show's beginning, and etcd is wiped.
- **The other 195** all go once the vouch is stricter. A server vouches when copies have reached its memory, or when it acts, and has left it to the mark to say
  that its disk lacks something. So the mark has two jobs, and this one belongs to the vouch.
- **The two more** (720174, 720702) came from another change, which only the last row had. A new origin also opens the term of its newest segment, and that
  had been changed from the term of the number to the term in the record. After a handover the two differ, and the number's is the one that may have gone on.
  With that undone, both hold without the mark. So a proof by runs must also know which run a run follows.

Without the mark, 17% more of the exports that the simulator tries would succeed (112,823 against 96,092).

The mark stays for now, because these schedules have no Ends. For an ended event no vouch is asked, so
there the mark is all that stands for a lagging disk.
