# The journal

One file for each decision: the problem, every option with its numbers, the wrong guesses, and why we chose. An entry describes the
code of its day, and names the commit. Begin with [lanes](lanes.md), [breaks](breaks.md) and [repair](repair.md).
The developers, testers and reviewers that entries name are language models. "Independent" means that one had not written the code that it judged.

| About | Entries |
| --- | --- |
| The idea | [coding](coding.md), [lanes](lanes.md), [solver](solver.md), [strategies](strategies.md), [what mixing and flow are worth](ablations.md), [bridging](bridging.md), [packing](packing.md) |
| Failure | [breaks](breaks.md), [standbys](standbys.md), [pulses](pulses.md), [a roll call](roll-call.md), [liveness](liveness.md), [repair](repair.md), [one way to fetch](one-way.md), [narrow downlinks](narrow-downlinks.md), [lost time](lost-time.md) |
| Upload | [uplink](uplink.md), [long buffers](long-buffers.md), [the surplus](surplus.md), [a server's line](server-line.md), [shedding](shedding.md), [shed with room to spare](shed-with-room.md), [overload](overload.md), [relay](relay.md), [crowds](crowds.md), [placement](placement.md), [short buffers](short-buffers.md) |
| Watching | [start](start.md), [the cold start](cold-start.md), [playout](playout.md), [repeats](repeats.md), [delay](delay.md), [player](player.md), [a crowd's first picture](quick-start.md), [rewind](rewind.md), [a held-up thread](held-up-thread.md) |
| Browsers | [data channels](data-channels.md), [browsers that relay](browser-uplink.md), [simulated browsers](simulated-browsers.md), [a crowd at the trackers](browser-crowd.md), [their opening crowd](browser-opening.md), [spreading them](spreading.md), [what a fan expects](fans.md), [the safety net](safety-net.md) |
| Attacks | [poison](poison.md), [liars](liars.md), [takers](takers.md), [lies to the ledger](ledger.md), [hearsay](hearsay.md), [tickets](tickets.md), [admission](admission.md), [strangers](strangers.md) |
| The origin | [ingest](ingest.md), [cutting](cutting.md), [stalled encoders](stalled-encoders.md), [archive](archive.md), [one archive](one-archive.md), [whole exports that fail](false-failures.md), [numbering](numbering.md), [a standby origin](standby-origin.md), [fit servers](fit-servers.md), [rarer takeovers](last-takeovers.md), [the badge](verdict.md) |
| Input | [the stream reader](stream-reader.md), [RTMP](rtmp-remuxing.md), [SRT's senders](srt-senders.md), [late input](lag.md), [the page's demuxer](page-demuxer.md), [HLS numbers](hls-numbers.md), [transcoding](transcoding.md), [wrong answers](input-answers.md), [cues](cues.md), [WHIP](whip.md), [Chromium's HLS start](chromium-hls-start.md) |
| The recording | [stored identity](stored-identity.md), [whole inputs](whole-inputs.md), [joining on proof](joining-on-proof.md), [sealed runs](sealed-runs.md), [one copier](one-copier.md), [one publisher](one-publisher.md), [timestamps at a takeover](timestamps-at-a-takeover.md), [mending the joiner](mending-the-joiner.md), [ranges of numbers](number-ranges.md), [traces of lost terms](traces-of-lost-terms.md), [blind starts](blind-starts.md) |
| Collapses | [places](places.md), [a server's CPU](loop-rate.md), [the wider sweep](wide-sweep.md), [a browser's lines](browser-lines.md) |
| A large audience | [edges](edges.md), [the first picture](first-picture.md), [a backup edge](backup-edge.md), [an edge's uplink](lending.md), [an edge's overload](edge-overload.md), [tickets across servers](seats.md), [the page's model](page-model.md), [the arena's collapse](arena-collapse.md), [the page's buffer](page-buffer.md), [its bitrate and cost](arena-economy.md), [real clients](real-clients.md), [stages](stages.md) |
| Several qualities | [the ladder](ladder.md), [switching](switching.md), [at edges](edge-ladder.md), [in the page](page-ladder.md), [in HLS](hls-ladder.md), [steps down](step-down.md), [a long queue](long-queue.md), [rescues](rescues.md) |
| Plumbing | [CI](ci.md), [the HTTP server](http-server.md), [links](links.md), [wire](wire.md), [event loop](event-loop.md), [CPU](cpu.md), [the HTTP API](http-api.md), [a server that is behind the API](api-behind.md), [a first use of the manual](first-use.md) |
| The lab | [checking](checking.md), [simulator](simulator.md), [real homes](true-lab.md), [sweep](sweep.md), [the last five](last-five.md), [unseen seeds](unseen-seeds.md), [fresh seeds at the end](smooth-figures.md), [tuning](tuning.md) |
| Bugs | [the latest changed tests](changed-tests-9.md) and [those before](changed-tests-8.md), [each bug that was mended](bugs/README.md), [the check of the promises](checks.md), [tests that were changed](changed-tests.md) and [later](changed-tests-2.md) [ones](changed-tests-3.md) [too](changed-tests-4.md), [the last changed tests](changed-tests-5.md), [a check of edges and the new recording](checks-2.md), [a check of ladders and the export](checks-3.md), [a check of rewind and the API](checks-4.md), [a check of the last fixes](checks-5.md), [every promise](promises-checked.md) |
| Correctness | [the ledger of events](event-ledger.md), [missed Ends](missed-ends.md), [the order of settings](settings-order.md), [the HTTP client](http-client.md), [WHIP's sync](whip-lip-sync.md), [what only the other server has](patching.md), [the limits of tickets](limits-of-tickets.md), [slack for pages](slack-for-pages.md), [the page's watchdog](page-watchdog.md) |
| Holes and inputs | [silent partners](silent-partners.md), [only an end parts an event](only-an-end-parts-an-event.md), [connections](connections.md), [input log](input-log.md), [encoding anew](encoding-anew.md), [checking the seams](checking-the-seams.md) |
| The page, access and reports | [one copy of the page](one-copy-of-the-page.md), [page faults](page-faults.md), [page truth](page-truth.md), [webkit](webkit.md), [slides](slides.md), [many players](many-players.md), [revocation](revocation.md), [viewers reports](viewers-reports.md) |
| Groundwork for the arena | [path traits](path-traits.md), [a lab that says no](a-lab-that-says-no.md), [changed tests](changed-tests-6.md); `unlanded/` has designs that lost |
| The arena | [a full edge](a-full-edge.md), [a reserve of upload](a-reserve-of-upload.md), [counted places](counted-places.md), [a deeper buffer](deeper-buffer.md), [the nearest edge](nearest-edge.md), [seats before upload](seats-before-upload.md), [bytes not played](bytes-not-played.md), [few carriers](few-carriers.md), [an edge's one line](one-line.md), [the unlanded work on speed and overload](speed-and-overload.md), [changed tests](changed-tests-7.md) |
| Tabs, edges and sites | [the guard](guard.md), [RTP](fast-path.md), [a rush](edge-rush.md), [a fleet](edge-fleet.md), [an edge's speed](edge-speed.md), [a site's own HLS](own-site.md), [carrying it](carrying-hls.md), [its faults](hls-input-faults.md), [offices](sites.md), [input that is lost](input-that-is-lost.md) |
| Proof and loss | [unheard partners](unheard-partners.md), [one word for a loss](one-word-for-a-loss.md), [stored files](stored-files.md), [checking the result](checking-the-result.md), [a ledger for HLS](hls-ledger.md), [the loader's ties](loader-ties.md), [the loader and the line](loader-and-the-line.md) |
| Landing | [the work since b2691eab](work-since-b2691eab.md), [fuzzing](fuzzing.md), [changed tests](changed-tests-10.md) and [more](changed-tests-11.md), [finds that are open](open-finds.md) |
| Results | [where the time goes](where-the-time-goes.md), [baseline](baseline.md), [measurements](measurements.md), [real machines](real-machines.md), [audit](audit.md), [second audit](audit-2.md), [rivals](rivals.md), [the first large simulations](scale.md), [spares](spares-curve.md), [simulations at full size](full-size.md), [200,000 viewers](large-audiences.md), [the arena on real machines](arena-machines.md), [a million at the top](million.md), [the soak](soak.md) |
