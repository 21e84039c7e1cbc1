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
| **The address must end as the packager's does, and only its beginning is proven by hashes** | The master playlist shows which folders tell its playlists apart. One tie serves all qualities and ads. |

The root is what all playlists of the master share, and not the master's own folder: some servers put a token between the two.

A root's digest has a random key for each run. A digest of the master's address would outlast a failover, but that address may hold a secret, and may serve another match an hour later.

## Costs

- A tie needs two segments from the CDN that also have a notice, where one did before. That is one more segment at a start, and two after each failover or restart, from all fans at once.
- A notice grows by 21 bytes.
- A CDN that renames the variants' own folders saves nothing now. Nor does a track that only a query or a host tells from one that is not carried.

## What no rule covers

The server knows nothing of a stream outside its master playlist. If a player is given the link of another stream, whose paths end alike and which has two equal segments under the same names, the two are tied.
That takes a shared slate with equal timestamps. The guide therefore asks for the same master playlist.
