# Standbys for the origin's receivers

**Problem.** `flash.toml` with 40,000 viewers broke promise 3 for 1,238 of them. It kills the 1% who are best fed by the origin.
From 2,000 viewers on, the origin has 5 kbit/s a viewer, and that 1% is *all* of its receivers, the roots of the lanes. So a run of
2,000 viewers and 32 s shows the same thing for a five-hundredth of the cost. All figures are simulated, on four seeds of that run.

Dumps of the trees every 100 ms showed two causes. The origin went on serving the dead for 600 ms, since it heard from them only four
times a second. And each root left eleven orphans for one free place. The auction leaves no room near the top, so the others hung their
subtrees below leaves, one below another: the mean depth went from 4 hops to 12, and took six seconds to come back.

| Option | Segments missed | Commit |
| --- | --- | --- |
| As it was | 32,103 to 42,220 | b56abfd |
| Roots send keepalives; the origin refills a place after 180 ms, and sends the lost packets first | 8,940 to 19,398 | f738715, with no standby named |
| Standbys alone | 1 to 116 | e5f338d |
| Both | 0 to 15 | f738715 |
| **Both, after the mends below** | **0** | 8313b9e |

A *standby* is one of a root's receivers that keeps its uplink free, and links to the origin and to its siblings. When the root fails it
takes the root's place, and the siblings order from it in the same moment. The tree keeps its shape.

**On paper only.** Promoting a busy receiver moves its receivers too, and theirs: forty moves in four rounds. A seventh lane survives one
root, not all, and costs 17% more traffic. A standby that serves leaves meanwhile would need 28 seats in the second that it takes over.
Standbys one level further down would idle a fifth of the audience.

**What it costs.** 2% of the viewers give nothing at 1,000, and 1% at scale. Three seeds said that this cost the finals 12 ms at p99,
and the next four said nothing (407 against 409, on a finals cut to 86 s). In a small audience no standby is named, and only the quick refill is left.
We had hoped for a gain as well. There is little: a root's crash still holds up a third of the audience for the 150 ms that it takes to notice.

## What went wrong

We logged every change of the origin's places through a whole finals run, beside the count of slow segments.

- **A leaving root bid nothing, and a leaf took its place** before the standby could: standbys of other lanes are linked to the origin,
  and saw the price first. The root now tells its standby and the origin at once.
- **Whoever the root outbid went to the standby,** and stayed. When it was needed it was full. It now takes orders only when called.
- **A successor was outbid within 140 ms** by a sibling, and the tree broke twice. It now has a bonus for four seconds.
- **Sending the lost packets first, for every urgent order,** slowed the start of an event (start p99 4,700 → 5,500 ms), and at viewers it
  raised the finals' p99 (410 → 424). Only the origin does it, and only just after it has lost a root.
