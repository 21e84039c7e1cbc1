# Live HLS gave a fan another language after a reconnect

**Found by:** the check of the clients.

**How it showed:** An encoder reconnected with English and French in the other order. The playlist that the master had named as English then carried French.

**Cause:** An audio playlist was named for its PID.

**Fix:** It is named for its language, and each chunk's own tables say which track that is. Remembering the first PID of each language would have made servers that joined at different times disagree.

**Test:** `relay.HlsLadder.ALanguageIsFoundWhateverItsPid`.
