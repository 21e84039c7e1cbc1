# Room for the wire to grow

A message used to be its place in a C++ variant and then its fields, so one unknown kind cost the whole datagram, and any change parted
old hosts from new ones.

| Framing | Extra bytes |
| --- | --- |
| Kind, and a length of 16 bits | 2 on each message, every coded packet included |
| Kind and length in a nibble each, as in CoAP | 0 on short notes and 1 on a status, but only 15 kinds before an escape |
| **Six bits of kind, two of length, and a length byte unless it runs to the end** | 1, and 0 on coded packets and probes |

With 150 viewers and 24 seeds, simulated, `overhead` went from 16.78% to 16.89%.

**One byte more was enough to fail three stories**, each of which had passed by the luck of its seed. Two were real holes (simulated, 24 seeds):

| Story | Cause | Seeds that failed |
| --- | --- | --- |
| Every root leaves at once | Successors ordered from a future segment, as in a calm move, but the origin had no room to feed the old root until then. Now a leaving root is replaced as a dead one is. | 6, then 0. The median p99 of that second fell from 1,290 to 710 ms. |
| False witnesses | A report of 255 missing datagrams was believed, however few had been sent. | 2, then 0 |

For the first, half of the cure was not enough: 1,090 ms if only the successors changed, and 19 failing seeds if only the origin did.
The third, a hiccup everywhere, was left to the new repair timer.
