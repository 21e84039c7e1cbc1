# With etcd wiped, an old disk went on air

**How it showed.** Both servers were down, etcd was wiped, and one came back from a backup. It published without 300 segments that its partner had,
and with lower numbers if it had missed takeovers.

**Cause.** A missing record was taken for a first start.

**Fix.** A server whose disk ends inside an event is unfit until etcd has a record of its disk's term or a later one, or a partner answers. `--force`
overrides that.

**Test.** `Fitness.ADiskThatEndsInsideAnEventWaitsForItsPartnerOrAnOrderWhenEtcdIsWiped`.

**Found by** an outside review and an independent tester.

**Cost.** After an event that was stopped and not ended, a new etcd needs both servers, or `--force`.
