# One ticket served a viewer on the mesh and another by HTTP

**Found by** the review of the known limits.

**Cause.** A page has a mesh viewer and an HTTP stream under one holder's name, so the registry allows one of each. Two people can use one name.

**Fix.** A claim carries a tag of the viewer's address prefix, from a shard only while that viewer has video. Each renewal of a stream at another prefix takes a token: eight in a row, and then one in five minutes. One in 160 s served the four posers of the test 13.6 of 10 minutes, above its bound of 13.

Refusing any stream at another address would have hit honest pages, whose HTTP often goes by IPv6 or a proxy while their UDP does not. Streams shorter than a renewal (8 s) and rewind cost nothing.

**What remains.** Two people behind one address still share, and a second elsewhere gets a twentieth of the time. An honest page with two addresses, whose mesh gives it some video but too little for over a minute, loses its stream.

**Test.** `OneSeat.ServesOnlyOneOfThoseWhoPoseAsOneHolderByTheMeshAndByHttp`, which was an expected failure, and `OneSeat.APage…`.
