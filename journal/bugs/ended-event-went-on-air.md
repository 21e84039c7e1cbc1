# An ended event went on air again, and "ended" could be false

**How it showed.** *End* was pressed while the standby was cut off. It came back and published what the encoder still sent. *End* on a standby without
UDP said that the event had ended, while it went on. A standby that was started for the next event took the last one's end for its own. And one
server's lost input ended the event while its partner had input and was for a moment not ready.

**Cause.** The end lived only in heartbeats, which did not say which event they meant. Whether a partner had input was read from its gravest flaw.

**Fix.** Whichever server gets the organizer's *End* adds it to etcd's record. The origin announces it once etcd or every partner knows of it, or with
etcd's leave. An end counts only for a server that saw the event run before. Heartbeats say plainly whether there is input.

**Test.** `tests/standby/end_test.cpp`.

**Found by** an outside review and an independent tester.

**Cost.** *End* waits for a partner's answer or a write to etcd. An origin whose input ends waits for a partner that has input to take
over. Not measured.
