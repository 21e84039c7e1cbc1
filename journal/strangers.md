# One way to limit strangers

**The problem.** Each listener had limits of its own: a total with no share for a site (HTTP, RTMP, STUN), or a share for a site with
no useful total (DTLS). So one address could take everything, or sixteen could.

| Option | Why not, or why |
| --- | --- |
| A fixed cap for each site | Low, it shuts out a carrier's fans. High, sixteen sites fill the table. |
| Buckets shared by a keyed hash, as links and tickets had | With 25 buckets and 16 attackers, half of the honest sites share one with an attacker (computed). |
| **The site that has most gives way** (`base/fair_share.h`) | Chosen. It needs no guess at a carrier's size. A few rates keep a cap for one site, where the work is a large share of a core. |

## Measured

`make siege`: real processes in network namespaces on one busy 32-core machine, uplinks not shaped. An FFmpeg encoder, a relay and four
native viewers; under each attack a new Chromium fan, 300 page loads from one address, and a reconnection of the encoder. One run before, at 3def8f6.

| Attack, from 1 / 16 addresses | Before | After |
| --- | --- | --- |
| Half-open DTLS, 300 a second | The origin grew by 443 / 761 MB | 39 to 44 MB |
| STUN, 5,000 a second | A relay answered under 9 of 10 checks | At least 9 |
| 700 connections: idle, not reading, or WebSockets | Page loads failed | All loaded; the relay grew by 16 MB |
| RTMP, 250 calls a second | The encoder was kept out | In at the first try |
| SRT, 1,000 wrong handshakes a second | `mixcast-ingest` grew by 435 / 450 MB | 6 / 9 MB, and 36 in the worst run |
| A page whose calls name a third party (one address) | The fan sent it 580 to 676 bytes | None |

All four viewers played every due segment on time.

## Wrong guesses

- **That refusing an SRT caller costs nothing.** libsrt makes the socket before it asks. With the rate limit alone the process still grew by 98 MB.
  Waiting in the callback would hold up the encoder's packets, and a proxy in front could not tell forged addresses. So a socket filter mutes the site.
- **That dropping a WebSocket's surplus messages is enough.** Reading them kept the server's thread busy, and 300 playlists took 5 s.
  With the flooding site left waiting they took 0.3 s (one run each).
- **That an encoder next door shows the RTMP attack.** It showed its key before sixteen more callers had come. The test's is now 40 ms away.
- **That membership stops false calls.** In an open event anyone can join. The fan's own filter stops them.
- **That 512 strangers are enough.** A join takes five or six round trips, so at 200 ms they would admit about 500 a second (computed).
  Sites that hold few now have 2,048 places.
- **That shutting a socket down ends its connection.** It still yields what it had received, so 60 flooding WebSockets that had given way stayed open.

A second reader found the last two, and ruled on the changed tests. `SignalsGoOnly...`, the switchboard's offers and the HLS seat are as strict as before.
`ChannelsAreBounded...` no longer caps one site at eight channels, on purpose; `ACarriersFansGetIn...` checks the rule that replaced that cap.

## What it costs the mesh

Simulated, `tools/scoreboard --seed 565476729 --play homes:8@300 finals:8@300` against c499c25. No run broke a promise. `decode_p99_ms` moved by
-0.1 ±0.7% in finals and +0.2 ±0.3% in homes, `start_p50_ms` by -0.2 ±1.1% and 0.0 ±1.2%. In homes `retry_later_share` rose from 3.4 to 3.9% (±0.2),
and `play_p99_ms` by 2.4 ±1.1%, which eight seeds cannot tell from chance.

**An HLS folder that refused every other address for 15 s** also refused a phone that had changed networks, for longer than its playlist lasts. Letting any address in would share
a seat freely. So the folder follows to a new address at once, and then stays for 15 s: of two players, one is refused at any time.

## Not landed

Commit 7a78e18 bounds four more attacks, by hosts that have joined. It is in history only: nobody else read it, it has a DTLS record layer of our own, and it slows a page load to 3 s.
So these are **open**: false leads make viewers send a third party 7.9 times what the liar sent (1.6 there); a joined browser channel costs a tracker 62 kB (0.8 there);
page downloads can take all of the origin's uplink; and a few sites can fill a host's table of links.
