# Faults of the audience's servers that stay open

**Found by:** the check of the audience's servers. None was attempted, and none has a test.

| Fault | What is known |
| --- | --- |
| After two failovers, final slices held 3 segments that neither origin had published (one run, on a busy machine). | All servers gave the same bytes. A guess: the segments were stored, but too old to push. |
| Pages that return beside an edge which has just restarted played only 97.7% on time (one run, on a busy machine). | Not traced. |
| A page from an HTTPS host name, without UDP or an edge, has no picture after a failover. | A server knows only its partner's address, for which no certificate is valid. The partners would have to tell each other their URLs. |
