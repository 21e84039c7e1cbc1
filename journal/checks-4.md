# Checking rewind, the API, stages, cues and WHIP from outside

**The problem.** These features had met only their own tests, and segment numbers and failover had changed again. Someone who had not written them
checked them on real processes, from the manual. The machine had 32 cores and a load average of 50 to 240, so we compared content and took times as rough. Most cases ran once.

**The method.** Each picture carried its number as a bar code, [as before](checks-3.md), and each match had a range of numbers of its own. We decoded slices, HLS, exports
and Chromium's screen, and recorded the API's answers and the webhooks. So a picture of another event shows by its number.

## Five days of five matches

A script ran each day through the API: one day on a lone server, and four on a pair, with an edge. After every 3 to 8 s of calm, a server, the edge or etcd was killed or paused for up to 7 s,
or the webhook's receiver failed. Meanwhile clients changed the title, repeated old Ends and fetched random slices, and an encoder kept trying the first stream key.
Two days ran on 5497261d, and three on 3e8a7c77. None was repeated after b40a3c0b, which changed when a partner follows.

| Promise | Result |
| --- | --- |
| A change that got 200 survives | None of 1,244 confirmed titles was lost |
| A repeated End never ends the next match | Held, with the same `recording` each time |
| Each match exports by its `recording` | All 45 exports succeeded, with only that match's pictures. One had a gap inside, on the lone server |
| All servers cut the same slices | Of 880 final slices fetched, none differed from another of its name |
| `event.ended` comes, with one id for a pair, and messages are signed | Held for all 25 matches |

## Single stories

| Promise | How we checked it | Result |
| --- | --- | --- |
| The past goes on when a server dies | A rewound Chromium lost the primary, and then its edge | No jump, and no pause of 0.9 s |
| A pause resumes at the same picture | A pause of 6 s from live | The next picture followed |
| Rewind covers only the current event | Pages in the replay while the next event began; servers that were dead or paused across an End | Held, but see the last table |
| The window limits the past, and rewind is off by default | A cached slice outside 8 s; a restart without the flag | 404 at the origin and the edge |
| A ladder's past and `--site` are whole | Two rungs and two languages, through a kill and a pause | 902 pictures in each rung, at all three servers and in the site |
| The past needs a ticket | No ticket, a cut one, and wrong folders | 403 |
| An End survives a crash | Five kills, 10 to 300 ms after the request; an End without etcd, and then both servers killed | Right ids and recordings |
| A repeated handover does not hand back | Five requests for each of three terms, the last without etcd | One handover each |
| A drain lasts | The primary and the edge were killed | Held |
| A 4xx changes nothing | 39 odd requests | Held |
| A title stays text | Markup, format strings, Arabic and 200 emoji, at the origin and an edge | Held |
| Stages are independent | One stage ended, began again and died, while a fan of the other was rewound | Right titles, tickets, HLS and health; the fan saw no jump |
| A cue is listed once, at its picture | SCTE-35 by UDP to a pair, through a failover and a wrap of the timestamps | All 22 date ranges were exact. The component told each of 13 live cues once |
| WHIP is recorded whole, and checks the key | FFmpeg 9, with an old key, a rival, a repeated drop, and a pause of the server | Held. FFmpeg hung after it was dropped, and we did not trace why |

## What broke

| Fault | Seen on | Outcome |
| --- | --- | --- |
| A server that was paused or dead while the stream key changed admitted the old key (3 of 4 tries). With etcd down at its start, that show was published after a failover, and its export succeeded | 5497261d | Mended in b40a3c0b (0 of 8), if etcd answers. **Open** otherwise: 6 s of that show were still exported |
| Every slice that was not cached took 2.01 s, since nothing read `Response::recheck` | 5497261d | Mended in b160d024: 0.03 to 0.12 s |
| One ticket served several fans of the past at one server | 5497261d | Mended in 3e8a7c77, and checked |
| An edge served the replay after `broadcast` was stopped | 5497261d | Mended in 3e8a7c77, and checked |
| An edge had no past if the origin's certificate was self-signed, and logged no cause | 5497261d | Mended in 3e8a7c77, and checked |
| A standby's restart after End began the next event on the primary too, and so ended the replay | 5497261d | Mended in b40a3c0b, which caused the next row |
| A server that restarts after End runs the next event alone. Over 20 s into it, **the edge and the partner still served the last event's past**, and an End sent to the partner did nothing (2 of 2) | e89cf58d | **Open.** The partner should follow once that event is on air |
| A scripted day with faults, seed 73102, fails: 25 s after End, the control room does not say "ended" (2 of 2). The partner had just restarted, so the cause is probably the same | e89cf58d | **Open** |
| A server that came back just as its partner ended the event stayed in that event. `PUT events/3` got 202 for 45 s, and `event.on_air` named event 2. Exports were whole | 5497261d, e89cf58d | **Open** |
| Two cues that were waiting when the fan rewound fired 6 to 8 s late, at the return to live | 3e8a7c77 | **Open** |
| The API takes JSON with a NUL and more after it, a title with U+2028 or C1 controls, and a poster of three bytes | 5497261d | **Open** |

## Failover and upgrades

| Check | Commit | Result |
| --- | --- | --- |
| 15 reproductions of earlier faults in the recording and in takeovers | 5497261d | All held |
| Three scripted days and takeovers by SRT, seed 61907 | 3e8a7c77 | All held |
| A pair's folders that 014d2145 wrote under random faults, and a pair's from 3fb059f3 | 3e8a7c77 | The same export, byte for byte, also after a second event was recorded in them |
| Six scripted stories of faults, judged by the contract | e89cf58d | Five held. One was starved of CPU, and so is inconclusive |
| Random faults on a pair and on a lone origin, seeds 52817 and 90341 | e89cf58d | All four were starved, and so are inconclusive. The judge found nothing broken in them |
| All stories; and later 13 of them; both at a low priority | 3e8a7c77, e89cf58d | Starved so badly that no story ran through |

So the contract's check has **not** been passed in full since segment numbers changed. It needs eight quiet cores for 11 minutes.

## Changed tests

- **The failover checker** `check_fit` had been loosened for all cases with a destroyed disk. Since aa1c9d20 it excuses only an unpublished segment that was stored less than a round trip ago, which no partner can know of.
- **Two tests of a lone origin's End** had been deleted or had lost assertions. They are back as strict, except that nothing asserts where an End goes after a run. The other changed tests of failover and the archive are as strict, or now demand the new behavior.
- **The tests of input and HLS** are as strict or stricter. The rule for layers now lets all of `origin/ingest` use `platform/http` and `protocol/webrtc`, though only `whip` does. A rule for that folder alone would be tighter.
- **Six browser scripts** left CI's sanitized pass, with no assertion changed. `watch_page` and `demo` also drive C++, such as calls between trackers, so `make sanitize` matters before a release.

**Not checked.** Firefox and Safari; a CDN; altered slices; a long event; a crowd that rewinds; ID3; and WHIP from a browser or with a standby.
