# A program that left could close its successor's port

**How it showed.** Of two programs that overlapped, as in a quick restart, the one that left removed the router's forward. The other renewed
it up to a minute later.

**Cause.** The router has one entry for a port, and a program frees its sockets before it removes that.

**Fix.** Only the holder of a claim, an abstract socket named for the port, removes the forward. Another waits for the claim, and then asks
the router again at once.

**Test.** `PortMapping.StaysOpenWhicheverOfTwoProgramsLeaves`.

**Found by.** An independent tester.

**Cost.** The port may still be shut for 200 ms and the router's time to answer.
