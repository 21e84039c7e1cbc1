# A component that was moved lost `muted`

**How it showed.** A site moved `<mixcast-player muted>` in its document, and the sound came on.

**Cause.** The frame loaded again, but the component saw the same link, and did not repeat its wishes.

**Fix.** Being disconnected always counts as a new load.

**Test.** The end of `product.own_site`.

**Found by.** An independent tester.

**Cost.** None known.
