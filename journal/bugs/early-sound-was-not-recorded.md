# An encoder's sound from before its first picture was not recorded

**Found by** the check of the clients. [The first change](sound-before-the-first-keyframe.md) only logged the loss.

**Cause.** A published stream begins at a keyframe, and so did the take.

**Fix.** If an input begins with up to a minute of sound and no picture, that is spooled once the keyframe comes. It is the take's beginning, and is marked as a place to start, so every export opens with it.

**Test.** `product.received_input`.

**What remains.** A server that joins a running stream between two keyframes still only logs what came before the next. Its sound lies among pictures that nothing decodes, and the partner may have it too.
`Cutting.WhatComesBeforeTheFirstKeyframeIsCounted` is expected to fail for that.
