# A picked quality that stopped trapped the fan

**Found by** the check of the clients.

**How it showed.** When the picked rung stopped, or was gone after a restart, the page had no picture, blamed the browser and hid its menu.

**Cause.** A named rung was kept though it was closed. A 404 for a rung was taken for a site without a stream.

**Fix.** The page and `mixcast watch` choose automatically while only other rungs have video, and return to the pick afterward. A 404 for a named rung makes the page forget the ladder. The controls stay in a break if a quality is picked. `view --rung` and relays keep to their rung, since programs read their output.

**Test.** `product.page_recovery`, `RungPick.*`.
