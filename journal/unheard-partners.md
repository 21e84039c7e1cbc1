# A partner that is unheard fails the export

This reverses [silent partners](silent-partners.md).

## The problem

A server cannot see input that reached only its partner. The earlier rule guessed from the stream whether there was any, so that an export after a plain failover would succeed.
Three stories [broke the guess](bugs/an-unheard-partner-was-excused.md) on real processes, and one of them lost published video.

## Options

| Option | Of the three stories | Why not |
| --- | --- | --- |
| Measure a gap by its pictures, and keep the goodbye | Would mend the first (not built) | A proxy's close and a late start look like a whole match. No rule on one disk can tell them apart. |
| Count a goodbye only if the protocol says it, and not TCP | Would mend a part of the second (not built) | The same, and FFmpeg often just closes. |
| **Fail until the partner has been heard** | All three | Chosen. It deletes the goodbye, its marker and the threshold. |

## How the doubt is kept apart

It is no `Doubt` at a place in the edit list, since it has no place: every later moment is in question. `Recording::unheard()` holds it beside the holes.
An export with nothing else against it says "That is the only doubt", so an organizer whose other disk is gone knows what `--accept-holes` accepts.

- End lists it in `holes`, and has no field of its own for it. The released `matchday.sh` stops repeating an End only when it sees `holes`, and would have waited 5 minutes and then given up the day.
- The simulated pair's `has_holes` leaves it out, and the checkers go on demanding every published frame of an export with no other doubt. Counting it there would have excused most of the fault tests.
- An event that was over before the partner's last word is confirmed, and so is `--event last` of it, [unless a later one was begun](bugs/last-was-the-previous-match.md). Otherwise starting both servers and stopping them in turn would bring the doubt back.
- A partner that returns with an empty disk settles it, as before. What only the old disk had cannot come back.

## A false alarm that the rule would have made

A partner that is silent for 0.5 s leaves the marker, and settling it takes about 4 s. Servers that exit at the End did not wait for that, since a goodbye used to excuse it.
A server now calls itself incomplete while it hears all partners and the marker stands, so the standby stays until both disks have `met`.

## What it costs

After a failover, each End is 202 after its wait of 14.5 s, and the export exits 1, until the other server has run for a few seconds. A script that runs a day on the remaining server must repeat those Ends afterwards, as `matchday.sh` does.
