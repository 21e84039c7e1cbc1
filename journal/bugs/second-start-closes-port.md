# A refused second start closed the running show's port

**How it showed.** Behind a home router, a second `broadcast` exited with "already in use". New fans then got no answer, while the show was healthy.

**Cause.** It asked the router for the same forwards before it bound the port, and removed them as it left.

**Fix.** `broadcast` and `origin` try the port first.

**Test.** `OrganizerAtHome.ASecondStartIsRefusedAndLeavesTheFirstOnesPortsOpen`.

**Found by** an independent tester.

**Cost.** None.
