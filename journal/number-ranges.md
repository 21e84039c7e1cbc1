# Ranges of segment numbers that stand still

## The problem

A term's numbers were the event clock's milliseconds plus 10⁸ for each term. So a term's numbers slid into the next term's after 27 h 47 min.
A server that had missed one failover, and ran the next day's event without its partner, could use that partner's numbers. Partners copy by number, so each event then hid a part of the other.

The same formula made numbers readable, and code relied on that. The high-water mark and a viewer's receipt were read as times, and a term was guessed from a number and its birth.
To keep that guess right, a primary made its numbers jump after 14 or 26 hours, and numbered old input by its birth.

## Options

| Option | Verdict |
| --- | --- |
| The run's starting second × 2²², plus an index | It needs 53 bits. Numbers have 48 on the wire and in every record, and an edition doubles them. Not built. |
| A faster clock and no terms, with a lease on numbers | In 47 bits the clock can run 44,000 a second for a century. A failover after 0.5 s then jumps by 22,000, which a viewer cannot tell from a restart, and a primary that is cut off has numbers for 12 minutes. Not built. |
| A longer span for each term | It only moves the collision: 10¹⁰ gives 116 days, and 14,000 terms. |
| **A fixed range for each term and each period of 25 hours** | Chosen. The wire and the records stay as they are, and new numbers lie above all old ones. |

Inside one range the clock still chooses, so two runs at different times never meet there. A term's next range lies 48 further on.
A period of 24 hours was the first idea, but weekly events begin at the same time of day, and so at the same place in their ranges.

A lone origin now begins above every number that its folder names, in a later term's range if need be. The guess that this makes the rules for a partner's number needless was wrong.
Without them an End went into an event that the server had only heard of, so they are back.
Only the converter for formats 1 to 3 still takes a term or a time from a stored number. One inverse remains in the protocol: a signed beacon's first number and term prove how far the clock had come.

## What the change made necessary

A lower term can now begin above a higher one, if it begins in a later period. That takes a server without disk, etcd and trackers, beside a primary from the day before.
That primary now jumps to the present period when it hears of a higher number.

2,000 harsh simulated schedules ran with a period's border 20 s into each (seed 120000000). Six broke a promise, and the same six did so without the border. None used a number twice.

## What remains

Ranges still meet if a server has missed exactly 48 terms for each period that has passed, and runs alone in a term that it knows only from copies, within the few minutes of the day that the other run's numbers cover.
A server that hears nothing cannot lie above an unbounded number of failovers. It now [keeps to ranges of its own rank](bugs/lone-server-entered-its-partners-range.md), if its folder has stored that. The export fails where two events meet.
