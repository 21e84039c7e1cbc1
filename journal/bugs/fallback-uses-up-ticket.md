# A page that fell back and returned used up its own ticket

**How it showed.** UDP failed four times, and each time the page went to `broadcast`'s WebSocket and back. Then it said "No entry", and had no picture for 40 s.

**Cause.** Since [one ticket admitted fifty addresses](one-ticket-many-addresses.md), each move to another site counts as a handover. A WebSocket's guest has another address.

**Fix.** A seat remembers its holder's former site, and a return there is free. That also holds for a phone between Wi-Fi and its carrier.

**Test.** `Tickets.ItsHolderMayGoBackAndForthBetweenTwoAddresses`, which was seen to fail.

**Found by.** An independent tester.

**Cost.** Two altered viewers that share a key can take turns without limit. They could share the pass anyway: [a known issue](one-ticket-at-each-tracker.md).
