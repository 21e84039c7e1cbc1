# What tickets cannot keep out

These were weighed by reading. None was built.

| Fault | Option | Why not |
| --- | --- | --- |
| Two altered viewers name one holder, one in the mesh and one by HTTP. | End the HTTP stream once both have lasted at different addresses. | An honest page has two addresses too: IPv6 for HTTP and IPv4 for UDP, or a web proxy beside direct UDP. Servers see the same in both cases, so the rule would stop a paying fan whose mesh is too weak. |
| Without tickets, strangers at a few addresses take all HTTP streams. | Share the streams evenly between address prefixes. | A venue behind one address looks the same, and its playing viewers would be thrown out for each newcomer. A site that holds over half already gives way. |
| Anyone who reaches the UDP input can go on air while no encoder sends. | A list of senders. | UDP has no secret, and its source can be forged. The list would be a new setting, and empty by default. |
| A page that takes only the HTTP stream believes that edge's clock, and misses its revocation. | Send the signed list of edges, or a signed time, in the stream. | The edge can replay an old one, and a phone's own clock cannot be trusted to tell. The page would have to ask the origin, which edges are there to spare. |

`OneSeat.ServesOnlyOneOfThoseWhoPoseAsOneHolderByTheMeshAndByHttp` is expected to fail, and bounds the first.
