# `product.carry_peers` waited in vain for peers to feed a fan

**Found by.** CI.

**How it showed.** The second story timed out before its fault. With each viewer's suppliers printed, it did so in 5 of 30 runs, at a load of 60. Six runs on half a core each passed.

**Cause.** The test's set-up. The origin had 2,500 kbit/s for a stream of 670, so after two peers it had room for a third copy. In all five failures it fed the first fan alone, which played well. The log line about browsers without UDP had nothing to do with it.

**Fix.** That story's origin has 1,500 kbit/s, which is also harder once the peers are dead. Its checks are unchanged. In 20 runs, peers sent each fan at least 50% of its bytes. Four peers in place of two did not help: they feed each other, and the origin still sent the first fan about half or more.

**Test.** That story.
