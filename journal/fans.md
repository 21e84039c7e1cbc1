# What a fan expects

A trial of b8c97ae as a fan found eleven defects. Four needed a decision. Figures are from real Chromium in network namespaces, 80 ms from a default
`broadcast` (10 Mbit/s, a 2.5 Mbit/s stream, tickets, HTTP) with four more browsers, on a busy 32-core machine. There was one run with 0.5% loss and one without.

## Without UDP

A default `broadcast` never played, and blamed the link.

| Option | |
| --- | --- |
| A relay inside `broadcast` | Its uplink would have to be cut out of the origin's beforehand, and it takes a place in each lane while it serves nobody. Not built. |
| Tunnels to the origin, bidding like anyone | A guest passes nothing on, so any relaying viewer outbids it. Not built. |
| **Tunnels to the origin, served first, few** | Chosen. No second pacer, and the origin's own tracker checks tickets, so a seat cannot be used once on each way. |

Guests are admitted within a third of the uplink and sent away beyond half, or sooner if the mesh would be left less than one stream. The shares are judged, not measured.

Now that every page has a tunnel to try, a slow start must not end there for good. So the mesh keeps trying beside it, and takes over if it answers.
That also let its head start fall from 3 s to 2 s. The first picture came after 8.3 s (3 s, with loss) and 6.4 s (2 s, without). That is slow: the second viewer starts from nothing.
With loss the guest stalled twice in a minute, and without loss never. I suspect TCP's window, which at 0.5% and 80 ms allows about the stream's rate.

## A reload

The seat stayed with the old page for three heartbeats. I expected a goodbye from `pagehide` to be lost with the worker. It arrived, 4 times of 4 on loopback.
But it is one datagram, and a seat changes hands only five times in a row. So the page also leaves its link key to the next page, for which the seat needs no handover.
Keeping the whole seed would have needed no new setting, but would repeat ephemeral keys. 14 reloads, seven in a row each time, met no refusal, and played after 2.2 to 4.3 s, once 7.0 s.

## The end, and the title

Only a running server can tell a late fan anything, so `broadcast` stays. What it says is under the channel's name: a bare `/event.json` would describe
a private event to any port scan, and lend its title to a link to another event. Pages ask less often as the audience grows, twenty times a second in all.

## The web component

It is a frame. A bundled viewer would have to match the mesh's version, which the site's npm lock file knows nothing of, and would make each site serve a worker and WebAssembly.

## A second reader

Reading showed four ways in which guests could hurt the mesh; each now has a unit test, and none was tried on running processes. One guest could open eight links, all served first.
One that hung up and came again held its old lanes as well. A guest that stayed while the stream grew could hold a lane's only place. And the tracker kept and offered guests, each as a site of its own.
Screenshots showed that the HLS page said "Live" over a picture that stood still, even after the end.

The changed tests are as strict as before: `hls_test` and `player_test` only gained checks. The harness passes `--exit-at-end`, so old tests still see the exit, and `fan_test` covers the default.
`test-units` checks the unit's result after a stop instead. `broadcast` may now include `relay` and `watch`, which makes no cycle.
