# A glutton got a fresh start with each new link

**Showed.** In 1 of 12 shuffles of `Takers/OneInTen...glutton`, gluttons took over two streams each. The others came close (simulated).

**Cause.** A host forgot the trackers' verdict with the link. Gluttons made a dozen new links a second, and each brought lanes and repairs until the next verdict.

**Fix.** A host remembers who was overdrawn, for as many peers as it has links.

**Test.** `Audited.NorDoesComingBackOnANewLink`. In that shuffle they now take 1.5 streams.

**Found by.** Reshuffling the stories.

**Cost.** None known.
