# Good HLS folders got 403 at other edges

**Found by** the checks of the clients and of the audience's servers.

**How it showed.** An edge that had not seen a player refused it in three cases: for some seconds after its own restart, after the player's address had changed, and for good once a revocation had changed the secrets.

**Cause.** A folder vouched for itself by a MAC over the player's site, under the secrets of that moment.

**Fix.** The folder holds the ticket, and an edge checks that as if it were shown. Until it knows the issuer, it answers 503. A key that outlasts revocations would have let a revoked edge make folders, and keeping the previous key would not help a restarted edge.

The seat is claimed in the name of the player's present site. Carrying the first holder along in the folder was simpler, but a copied folder would then play at a second edge until the handovers ran out. So a refusal that may be due to the player's own earlier claim is held until that has lapsed. An edge that served the player before it moved falls back on the former name, which keeps an alternating player going.

**Cost.** A folder's name is twice as long as the ticket, and a take-up costs a signature check (at most 1,000 a second). A player that changes address and edge together waits 15 to 20 s, and a copy gets its 403 after 25 s.

**Sealed later.** The name first held the ticket in plain hex, so a log line was a ticket, and its first 36 digits could be altered. The ticket is now encrypted under those digits and the seed that outlasts revocations. A revoked edge can read such a name, but cannot make a ticket.
Tying the name to one address again was rejected: a copy and a player that has moved send the same request, so only the seat can tell them apart.

**Open.** A player that moved while it alternated between two edges is refused at a third, as long as it uses the first two.

**Test.** `relay.HlsFolders.*`.
