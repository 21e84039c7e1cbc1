# A partner exported video that came with a replaced key

**Symptom.** A server that had missed a change of the stream key admitted the old one. Its own export failed, but its partner copied the spool and exported it without a word.

**Cause.** The doubt was a file in the admitting server's folder, and the verdict travels through etcd. The spool travels between partners, and needs no etcd.

**Fix.** The doubt takes the partners' link too. When a heartbeat shows a newer key, each admission that is yet to be judged becomes a marker `T.oldkey`, which `T.met` settles if the key was still valid then.
That is checked on each turn, not each second, since the copy of the spool begins at the same moment.

**Not chosen.** A marker for every admission: a primary that died in the second before its verdict would fail its successor's export. Holding the spool back: it may be the only copy.

**What failed.** The marker first came 0.95 s after the spool: for its first second, a server that had just started told no key version.

**The order.** The marker and the spool use two connections, and in five runs the marker came 0 to 35 ms after the spool. Now a partner that has just called gets no copies until it has been heard, and has stored every doubt.
That hold ends after 1 s, since ours may be the only copy. The test compares the files' times of birth.

**Test.** `product.replaced_key`: "is named by a partner that copies its input before etcd is back", and the story after it, in which the doubt is withdrawn.
