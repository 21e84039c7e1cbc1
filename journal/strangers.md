# One way to limit strangers

**The problem.** Each listener had limits of its own: a total with no share for a site (HTTP, RTMP, STUN), or a share for a site with
no useful total (DTLS). So one address could take everything, or sixteen could.

| Option | Why not, or why |
| --- | --- |
| A fixed cap for each site | Low, it shuts out a carrier's fans. High, sixteen sites fill the table. |
| Buckets shared by a keyed hash, as links and tickets had | With 25 buckets and 16 attackers, half of the honest sites share one with an attacker (computed). |
| **The site that has most gives way** (`base/fair_share.h`) | Chosen. It needs no guess at a carrier's size. A few rates keep a cap for one site, where the work is a large share of a core. |

## The first siege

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

## Attackers who have the link

They can join, so cookies and handshakes do not stop them. Four attacks were known, and extending the siege found two more.

**False leads.** A dial sends six knocks for a lead of 19 bytes. Now the neighbor pays out of three times what it has sent (`Links::pay_for_dial`).
Paying for each knock, as we first tried, threads the payer through dialer, puncher and switchboard; finals' `start_p99_ms` rose 5% on that branch. Paying for the
whole dial at once needs none of that. With the handshake counted, honest native viewers never lacked credit in 36,000 payments (11 would have without it), and browsers
did for 9% of their leads (simulated, 100 viewers).

**Full tables of links.** Sixteen sites that renew their links before they look idle kept newcomers from viewers. Now an idle link gives way when a newcomer
needs its slot. That also replaced a viewer's second pruning pass, which kept a slot free at any site that held eight: a dormitory's joiners break 1 run of 120 either way
(simulated). Keeping the table's last slots for new sites would need such a pass again.

**Channels.** OpenSSL's session takes 40 kB, and sixteen sites may have 16,000.

| Option | Why not, or why |
| --- | --- |
| OpenSSL's own options | `SSL_free_buffers` frees the 17 kB for reading. The 22 kB for handshake messages stay for a DTLS session's life (from its source; not measured). |
| A bound on channels | 64 MB is about 1,300. Sixteen sites would cut a carrier to 76, and five carriers with 400 fans each would not fit with no attack at all (computed). |
| **Our own record layer after the handshake** (`rtc/records.cpp`, 90 lines) | Chosen: 1 kB a channel. OpenSSL still makes the handshake, derives the keys and does the cipher. What it carries is [as safe as on bare UDP](data-channels.md) anyway. |

**Downloads of the page** could fill the origin's uplink. They now take turns within what the mesh leaves (`FairQueue`). A fixed 15% would slow a crowd that comes before
the show for nothing. Equal shares would keep a new fan waiting behind sixteen sites, so a site's first page goes first. That does not help in an attack's first half minute, while
the attackers are new too. The price: at 10 Mbit/s a page takes 0.7 s before the show, and 2.6 s once the mesh uses three quarters (computed).
So an uplink that is only assumed is not paced: with the defaults and twelve viewers on loopback, the page's largest file took 1.7 s.
*Wrong guess:* that one page may pass at the line's own rate. That burst overran a 200 ms buffer, and viewers lost up to 2% of their segments in 3 runs of 6.

**SRT with nobody on stage.** The siege's encoder was nearly always on, and so callers were refused early. One run caught its reconnection: 110 MB. With no encoder it was 173 MB,
since libsrt sizes its lists of losses before it checks the passphrase. Smaller lists gave 109 MB, and 20 calls a second 32 to 38.

**The origin's WebSocket places** went to whoever came first. Sites now share them.

### The siege

`make siege`, one run of each, on a busy 32-core machine. During each attack a Chromium fan and a native viewer join, the encoder reconnects, and one address loads the page 300
times and opens 300 channels (but not with tickets). **In all 32 runs all of those got in, and five native viewers kept all five promises.** Four missed one segment in 1,100 during `channels` from sixteen.
Figures are for 1 / 16 addresses. A page took 2 to 4 s to play under every attack but downloads, of which most is the busy machine.

| Attack | Largest growth, MB | Bytes drawn for each sent | Before (9add3ac), where it was run |
| --- | --- | --- | --- |
| `dtls`: half-open handshakes | 35 / 34 | 0.4 / 0.4 | |
| `stun` | 7 / 7 | 0.2 / 0.2 | |
| `idlers`, `hoarders`: 700 connections | 10 / 10 | | |
| `websockets` | 16 / 16 | | |
| `rtmp` | 7 / 7 | | |
| `srt` | 12 / 7 | 0.05 / 0.07 | 75 / 173 MB with no encoder |
| `calls` that name a third party | 7 / 7 | 0 / 0 | |
| `tickets`: forged ones, at a relay's HLS | 7 / 7 | | |
| `partners`: slow callers, while a standby starts and copies all | 15 / 15 | | |
| `leads` | 7 / 7 | 2.8 / 1.9 | 3.9 / 2.4 |
| `links` | 7 / 7 | | From 16, some hosts took no newcomer |
| `channels`: 1,000 a site, with unfinished messages | 16 / 28 | | 68 / 796 MB |
| `channels+dtls` | 44 / 53 | 0.4 / 0.4 | |
| `downloaders`: six connections a site, at 10 Mbit/s. The new page played after 2.7 / 13 s | 7 / 8 | | 6.6 s / never |
| `crowd`: 500 connections. 2.7 / 3.5 s, and 6.8 in the worst run | 10 / 10 | | The page did not load |

A second reader found that a whole second hello was only declined, so its channel lived on with OpenSSL's session. Now OpenSSL sees nothing after the handshake but an authentic Finished.
The keys are not wiped, since the host's key is public. The restructured siege and the gateway's bound of 384 are stricter than before, though attacks no longer follow each other in one event.
The tests of `FairQueue` and of the WebSocket's places failed for each of six faults that were put in.

The attacks on the ledger are in [ledger.md](ledger.md).

**What it costs the mesh.** Simulated, `tools/scoreboard --seed 55310001` and `66410001`, against 9add3ac:

| | `decode_p99_ms` | `start_p50_ms` | `start_p99_ms` | Broken runs, before and after |
| --- | --- | --- | --- | --- |
| finals:24@300 | +0.1 ±0.1% | 0.0 ±0.1% | unchanged | 0, 0 |
| homes:48@300 | -0.3 ±0.4% | +0.1 ±0.5% | -3.7 ±1.8% | 1, 1 |
| sweep:600 | +0.1 ±0.2% | +0.2 ±0.2% | -0.8 ±0.6% | 6, 5 |
| browsers:18@150 | -3.7 ±2.5% | -0.5 ±1.5% | +1.2 ±4.2% | 18, 18 (neighbors; promise 3 in 9 each, 95 and 125 times) |

Flash was unchanged, and scarce, overload at 1,800 ms, hostile and takers were within their noise.
