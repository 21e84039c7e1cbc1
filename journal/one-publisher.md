# One publisher for the program and the simulators

## The problem

The origin's loop existed three times: in the program (478 lines, under a cap of 500), in the failover simulator and in the mesh simulator. No simulation ran the
shipped one. The copies had drifted. The failover simulator had no ladder and no limit on unsynced bytes. The mesh simulator spaced frames a millisecond apart,
where the program asks `Origin::next_number_at`, and it never gathered a ladder's frames.

## Options

- **A template over the driver.** It would have kept the 15 callbacks' style, and every driver would compile the loop again. It was not built.
- **Cuts pushed into the publisher.** It would then need its own bounded queue, beside the ingest's and the one that spills to disk. It was not built.
- **A polled `Publisher` that pulls from a `CutSource`.** This was chosen. The drivers store what `poll_numbered` gives, and hand it back with `note_stored`.

The program's driver is now split by job into `OriginPort`, `OriginInput`, `Recorder` and about 300 lines of loop and orders.

## Results

- The failover simulator gave the same totals before and after on 32 harsh schedules: 151 terms, 17,625 segments, and the same one broken.
- The mesh simulator could not stay bit for bit. A real origin may have to wait a millisecond for its first number, and the runs diverged from the start.
  With 20 viewers, `decode_p99_ms` went from 335 to 299 in `finals.toml` and from 783 to 770 in `homes.toml` (one run each, with the old spacing kept), which is noise.
- **A wrong guess:** that keeping the old spacing of frames would keep the runs identical. It did not, so the spacing is gone.
- The reshuffle tipped `Pests.FalseDeadlinesDoNotSlowTheMesh`. That test failed on 3 of 7 shuffles before the change, and on 4 of 8 after.

## Not done

The mesh simulator's port is written, and passes every other story. It is not merged while that test fails, so that simulator still has its own loop.
`OriginOptions` still has its callbacks. The rules for winding the input down at an End are still in the program's driver, so the simulator has its own.
