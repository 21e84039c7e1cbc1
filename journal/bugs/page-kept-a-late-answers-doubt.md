# One slow answer spoiled the HTTP stream

**Found by** the check of the clients.

**How it showed.** A first request took 3.1 s. With `--delay-ms 5000` the page then waited for good, and a ladder lost 4 to 9 s of every 30 s.

**Cause.** The request's round trip is the doubt of the page's clock, and is added to every age. Nothing on the stream lessens it if the delay was on the way out. The first keyframe also waited until it was too old.

**Fix.** While the doubt leaves no room for the delay, the page requests again, with a wait that doubles. The first keyframe waits no longer than it can be played.

**Not taken.** Measuring again at any doubt over 0.5 s would interrupt every satellite line, where no request is quicker. A second request beside the stream would replace it in an event with tickets.

**Test.** `product.page_recovery`.
