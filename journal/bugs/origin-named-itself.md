# `mixcast origin` counted itself as a partner, and `handover` reported what had not happened

**How it showed.** With the guide's flags, which name both servers, the terms were dealt for three, and after a break both archives stayed marked as
incomplete. `handover` exited 0 when a server merely learned of an old term, when the winner declined, and with `--force` at the server that was on
air.

**Cause.** Only `broadcast` left its own address out. `handover` took any rise of the highest term for success.

**Fix.** `origin` leaves itself out too. Heartbeats name the term that is seen acting, and `handover` waits for that to rise. `--force` fails where
there is nothing to order.

**Test.** "`mixcast origin` is healthy as a standby for as long as it could take over", in `tests/product/standby_health_test.mjs`.

**Found by** an independent tester.

**Cost.** None.
