# A server without its partner could use that partner's numbers

**Found by** the review of the known limits.

**How it showed.** In a simulation, it had missed 48 terms in a day, and ran the next day alone in the range of the last one.

**Cause.** It numbered in the last term that it knew of, which may be its partner's. A term's next range is that of the 48th term after it.

**Fix.** A server with partners stores its rank. Alone, in a later period, it takes a term of its own, and notes that this disk began it, so that it can seal the term later. Each range belongs to one rank.

**Not chosen.** An own term at every lone start. Within the period no later term can have had the range, and a term that etcd has not seen looks like a wiped etcd once the partners meet.

**What is left.** Two origins without `--partner` that share no tracker know nothing of each other. A folder has no rank until its next start with partners.

**Test.** `Ranges.ALoneOriginThatHasMissed48Terms…`.
