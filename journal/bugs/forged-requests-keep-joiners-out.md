# Forged requests kept joiners out of `broadcast`

**How it showed.** 1,000 requests a second from forged addresses, under half of a 10 Mbit/s line, slowed or stopped joining at the origin's own tracker.

**Cause.** [Our budget for answers](tracker-answers-stop-stream.md) gave all unproven addresses a twentieth of the uplink, and a joiner is unproven until it is answered.

**Fix.** A reserve of an eighth of the uplink, for askers that show more than an address. A padded request draws a bare cookie, an eighth as long,
so forgers need the uplink's own rate. A browser cannot pad its handshake, but its page has fetched `event.json` by TCP, so its site is real.
Forged addresses may also take only half of the gateway's queues. What the reserve has spent comes off the next second's budget.

**Test.** `Attack.ForgedRequestsFarBelowTheLinesRateKeepNoJoinerOut` (was expected to fail), `Attack.ViewersJoinInAForgedFloodOfEightTenthsOfTheLine`,
`GatewayTest.ABrowserThatHasFetchedThePage...`, and the `forgers` attack of `make siege`, which fails with the programs of c45dcfe.

**Found by.** A developer, in our own fix.

**Cost.** In a flood a native joiner needs one more round trip, and knocks at nobody. A viewer's repeated requests to that tracker have 512 bytes. With `forgers`,
a new page played after 3.4 and 3.6 s, a native viewer after 0.1 and 0.7 s, and all viewers played 100% on time (one run each, real processes).
