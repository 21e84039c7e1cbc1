# A test at a constant rate lost four segments, once (open)

**How it showed.** `product.ingest` failed in one of 13 runs, on one core beside a busy loop. No log was kept.

**Tried and failed.** Its three stories at a constant rate then passed 48 times each under that load, after [a change to the dating of input](backlog-after-batches.md).
Holding a viewer up for 250 to 800 ms did not make them fail either (six runs). So we know neither the cause, nor whether it is gone.

**Found by.** The project's own test.
