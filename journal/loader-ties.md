# Which request is which carried segment

**Problem.** The loader tied a folder of the player's to a track's number by one equal hash, and then went by file name. Each segment from the mesh renewed that proof.
A test of players got English for Spanish in 12 of 12 segments, another match in 19 of 20, another quality in 18 of 20, and another ad in 4 of 24.

| Option | Judgment |
| --- | --- |
| More equal hashes | Two languages are equal for as long as nobody speaks. No count is enough. |
| A digest of the packager's folder and run, proven by hash | Mends the match, the quality and the ad, and not the language. Each ad's folder needs a proof of its own. |
| Announce the hashes of all languages | The server would fetch what it does not carry, and a late notice would still pass. |
| Compare the language | hls.js does not tell a loader the language, and two cameras have none. |
| Sample each segment at the CDN with a short range | A request for each segment and viewer, which a CDN bills. A sample is no proof either. |
| Match the whole path | A CDN with another prefix would never be served. |
| **The address must end as the packager's does, and only its beginning is proven by hashes** | The master playlist shows which folders tell its playlists apart. One tie serves all ads. |

The root is what all playlists of the master share, and not the master's own folder: some servers put a token between the two.

At first one tie also served all of the player's playlists. That was wrong: where only a segment's query names its language, the video's proof would have let English pass for Spanish at once.
So each playlist has its own tie. The server also gives no place to a segment whose query may name its track.

A second test of players then tried other layouts, and the first rule failed seven.

| Layout | Fault | Rule |
| --- | --- | --- |
| English beside the master, and Spanish in `es/` | Wrong bytes: `es/` passed for the end of a CDN's prefix | No place if such a playlist exists, and no prefix within another |
| `7.ts` and `7.ts?lang=es` | Wrong bytes | Audio's query may keep no pair that the video's lacks. Comparing only names missed a video with `lang=en` |
| An accent in a folder | No savings: curl escapes it, and players may not | Both hash it without escapes |
| One variant beside the master | No savings: it claimed every folder | The longest folders count |
| A ring of ten names | Half the savings: an old fetch contradicted the new notice of its name | A fetch waits for its notice only for two more requests |
| Backups under another path | No savings behind a prefix: they widened the root | Backups do not count |
| `hi.m3u8` redirects to `hi/index.m3u8` | No savings: all tracks had one place | The root moves only if the rest of the address stays |

A root's digest has a random key for each run. A digest of the master's address would outlast a failover, but that address may hold a secret, and may serve another match an hour later.

## Costs

- A tie needs two segments from the CDN that also have a notice, where one did before. That is one more segment at a start and at the first change to a quality, and two after each failover or restart, from all fans at once.
- A notice grows by 21 bytes.
- A CDN that renames the variants' own folders saves nothing now. Nor does a track that only a query or a host tells from one that is not carried. One variant that `--program` picks counts as such if its segments have a constant token.

In steady play it costs nothing. Three real Chromiums at 2 Mbit/s with a playlist of 6 s (`FANS=3 bench/rivals/carried.mjs`, 40 s, at a load of 60 to 75 on 32 cores) took 0 kbit/s each from the CDN in three runs, against 10, 0 and 89 before.
The servers sent 1,694 to 1,708 kbit/s a viewer, against 1,689 to 1,784. Those runs came before each playlist had its own tie, which matters only at a start.

## What no rule covers

The server knows nothing of a stream outside its master playlist. If a player is given the link of another stream, whose paths end alike and which has two equal segments under the same names, the two are tied.
That takes a shared slate with equal timestamps. The guide therefore asks for the same master playlist.

Two languages with the same sound are also tied if only their segments' hosts differ. So are two variants with equal segments, of which one is not carried and only its segments' addresses have a further folder or query. Reading the playlists that are not carried would settle that.
