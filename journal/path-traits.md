# Links state their traits

**Problem.** 28 files of the mesh asked about browsers or SCTP. `Exchange::in_browser()` meant "has a `held_back` callback", and `Uplink` chose among three estimators
with a null check in nearly every method. RTP between browsers, a third transport, would have forked each of those places.

**What was built.**

| Part | Holds |
| --- | --- |
| `Transport`, one for each kind of host | Whether it needs connections, whether it has windows, how slowly it dials and reopens, its largest datagram, and what it sends to acknowledge one |
| `PathTraits`, one for each link | The far end's transport, the largest datagram of the two, header bytes, the cost of an acknowledgement, and the usual window or none |
| `Viewer::set_held_back` | The driver says which addresses have bytes waiting. `Switchboard` asks only the channels that it has sent on since they last ran empty |
| `Estimator` | `ProbingEstimator` for UDP, `RampingEstimator` under windows, `ToldEstimator` for servers. `Uplink` keeps the pacer |

**Options.**

- *Only traits of links*, as first planned. Half of the questions are asked before any link exists: how long to wait for a dial, whether to keep to one tracker, which estimator to use. So hosts have traits too.
- *Push each change of a buffer.* A browser has no event for that, only one for "below a threshold". A buffer fills only by a send, though, so the list of channels to ask is short and exact.
- *Set `Neighbor::windowed` when the link opens.* It is still set by the first reading, up to 4 ms later. The other way is cleaner, but changes the first status on each link, and reports could not have been compared.

**Check.** Simulated on one thread, before and after: `arena.toml` and `browsers.toml` with 40 viewers, `quick.toml`, `hostile.toml` and `relay.toml` with 30, and `sweep/seed-3.toml`.
Every key of each `report.json` is equal, but for `driver` and `schedule_p99_us`, which measure the host. The series by second are among them.

**Left as it was.** Small rows are still chosen for the whole audience, by `transport_of_audience()`, since the origin signs one shape. `Address::browser` still names the transport on the wire, and `transport_at()` is the one place where the mesh reads it.
