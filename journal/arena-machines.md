# The arena on real machines

**Problem.** With 500 real clients on one machine of 32 cores, `arena.toml` collapsed when an edge died in the crowd: 287 broke promise 3, where the simulator
breaks 3 ([real-clients.md](real-clients.md)). The clients took 25 of the cores. So that machine has left two questions:

1. Is the collapse the product's, or that of servers and clients that share starved cores?
2. Do edges on separate machines carry 10,000 real clients, when a quarter of them lose power in a crowd?

The first needs one machine that runs nothing else, with traces, and then the same audience on a few machines with cores to spare. The second needs 20 times the cores.
