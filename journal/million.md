# A million viewers, as the origin sees them

**Problem.** Shards share only the origin, so a million viewers are one shard many times over, if the top holds. No origin had fed more than a few edges.

## Method

`bench/million/run.mjs` runs a real `broadcast`, its standby and etcd, with the arena's ladder from x264: 6,000, 2,500, 1,200 and 600 kbit/s, and audio alone.
45 stand-in edges of 32 shards each report a million viewers in all, which is 700 a shard. Every host has its own network namespace, 40 ms from the others, with 0.1% loss.
Each phase takes 15 s: steady, after a handover, and after the acting origin has got SIGKILL.

| Option | |
| --- | --- |
| 45 real edges without viewers | They report nobody, and 1,440 idle shards would take the machine |
| Scripts that only send reports | They take no video, and pass none on |
| **An edge's own feeder, coordinator and signed reports, over made-up shards** | Built. The origin cannot tell it from an edge |

So the origin's work is real, and the audience is not. Native joiners, tickets and rewind also reach the origin, and are not in this run.

## Results

Three runs on a quiet machine of 32 cores (AMD EPYC), with the servers as at 11a6cebe and `--upload-kbps 1000000`. Ranges are over the phases.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| The origin's cores, all threads | 0.89 to 0.98 | 0.90 to 0.98 | 0.88 to 0.95 |
| Its Mbit/s: steady; through the takeover | 337; 389 | 343; 382 | 333; 425 |
| The standby's cores; Mbit/s | 0.25 to 0.30; 12 | 0.24 to 0.33; 18 | 0.22 to 0.25; 11 |
| Viewers in every status of both servers | 1,000,000 | 1,000,000 | 1,000,000 |
| ms until an edge has a segment: median / 90% / worst | 123 / 383 / 1,415 | 127 / 405 / 1,268 | 116 / 339 / 1,030 |
| The longest pause in any rung at any edge, ms | 938 | 1,961 | 951 |
| Segments that a rung lacks at the takeover, at most, of about 5,560 | 88 | 213 | 23 |
| Segments that any edge lacks at any other time, the handover included | 0 | 0 | 0 |

The origin sends about 30 copies of the ladder, and the feeders pass on the rest. It held 390 MB after a minute, while its two minutes of input were still filling.
Nothing had to be mended.

## Wrong guesses and worse runs

- **"Each edge gets every segment through a takeover."** It does not, by design. After a failure the successor only records until the next keyframe, if that is near,
  and the killed origin takes its last one or two segments of the small rungs with it. The script first failed on that. It now allows one stretch of at most 3 s at the kill, and prints its size.
- In one of four small trials on a busy machine, one edge alone also lacked two of the successor's first segments in one rung. That was not traced.
- On eight cores at a load of 110, the same run broke: the origin got 0.37 cores and sent 20 Mbit/s, and the servers swapped roles again after the handover. The script needs about 12 free cores.
- The stand-ins have no shards that compete with the feeder for a core. More than 45 edges were not tried.
