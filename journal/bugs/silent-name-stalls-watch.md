# A silent name server held up `watch`, though another tracker worked

**How it showed.** The link named one tracker by a name that got no answer, and one by address. The first word came after 10.1 s.

**Cause.** Names were looked up one after another, without a limit.

**Fix.** They are looked up side by side. After 1.5 s the viewer goes on with those that it has.

**Test.** `Resolve.ANameThatGetsNoAnswerHoldsUpNoOther`.

**Found by** an independent tester.

**Cost.** That viewer never uses a tracker whose name took longer. With no address at all it still waits for the resolver, and then fails.
