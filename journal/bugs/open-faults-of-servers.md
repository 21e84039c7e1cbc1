# Faults of the audience's servers that stay open

**Found by:** the check of the audience's servers. None was attempted, and none has a test.

| Fault | What is known |
| --- | --- |
| After two failovers, final slices held 3 segments that neither origin had published (one run, on a busy machine). | All servers gave the same bytes. In a second run, with 4, the standby had stored 4 segments beyond the primary's last `published` line: the cut had taken its confirmations. A successor cannot know whether such segments were published, and leaving them out would break the picture until the next keyframe. |
| Pages that return beside an edge which has just restarted played only 97.7% on time (one run, on a busy machine). | Not traced. |
| A page from an HTTPS host name, without UDP or an edge, has no picture after a failover. | A server knows only its partner's address, for which no certificate is valid. The partners would have to tell each other their URLs. |
