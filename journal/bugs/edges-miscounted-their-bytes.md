# An edge miscounted its bytes

**Found by** the check of edges.

**How it showed.** A stage without rewind was given nine tenths of another's `edge_rewind_bytes_total`. After *Put back*, an idle edge of 100 Mbit/s reported 455.

**Cause.** One ratio divided both the live and the rewound bytes among stages. A new coordinator's meter began at zero, while the web server's count went on.

**Fix.** Rewind has a ratio of its own. It is still an estimate while two stages are rewound at once. A coordinator is given only the bytes since its start.

**Test.** `SharedServer.AStageIsNotCountedAnothersRewind`. The meter has only its reproduction, which needs a crowd's bytes.
