# Bugs

One file for each: how it showed, its cause, the fix, its test, who found it, and what the fix cost. [Open bugs](../../docs/open-bugs.md) has those that are open.

- [After a day in one term, a pair could not be restarted, or its export failed for good](a-day-in-one-term.md)
- [A reserved sample rate gave the page's sound no time](aac-rate-gives-no-time.md)
- [The alarm can stand still while poison goes on](alarm-stands-still.md)
- [After batches or a burst, a backlog was played 9 s late](backlog-after-batches.md)
- [A stop in the middle of a backlog put its rest first in the export](backlog-exported-out-of-order.md)
- [A backlog on a narrow line was played 13 s late](backlog-on-a-narrow-line.md)
- [A server that started could depose the origin for a term that never was](backlog-passed-for-next-term.md)
- [A backup that was copied over a server's folder passed for the disk itself](backup-copied-over-a-folder.md)
- [A hole in a backup passed for pruned](backup-hole-passed-for-pruned.md)
- [A backup's export failed for kept input that had been published](backup-owed-published-input.md)
- [Two kinds of backup still passed for the disk itself](backup-unnoticed-in-two-corners.md)
- [A read error spun for ever, and a little junk stopped the show](bad-input-stops-or-spins.md)
- [A server that had missed all of a term left a doubt for good](blind-server-named-nothing.md)
- [After an end near a takeover, no export succeeded](both-archives-stayed-marked.md)
- [Lone shows on alternating servers lose a number](break-between-two-servers-shows.md)
- [A server that had left a show noted a break inside it, and events' numbers moved](break-inside-an-ended-show.md)
- [A standby that came after a prune numbered the events differently](break-not-copied.md)
- [A crowd of browsers overflowed the trackers' lines](browser-crowd.md)
- [Held channels and a flood of handshakes together keep some browsers out](channels-and-handshakes.md)
- [`check` passed settings that could not start](check-passes-bad-settings.md)
- [After an ended rehearsal, a pair's new folders failed `--event last`](cleared-folders-failed-the-next-event.md)
- [Setting the clock right did not end the wait for it](clock-set-right.md)
- [`archive prune` and `export` took another archive than the server's](commands-use-another-folder.md)
- [A source at a constant rate that had lost time was skipped for 6 s more](constant-rate-source-waits.md)
- [A test at a constant rate lost four segments, once (open)](constant-rate-test-failed-once.md)
- [A partner's good copy replaced damage only at the next start](damage-waited-for-a-start.md)
- [The data folder's name was never synced](data-folder-never-synced.md)
- [An origin whose disk hung just before the input ended was never replaced](disk-hung-at-the-end.md)
- [`doctor` blamed a firewall for a stopped broadcast](doctor-blames-firewall.md)
- [`doctor` ignored the link's ticket](doctor-ignores-ticket.md)
- [A pause or a stop just at the end](edges-of-the-end.md)
- [A wrong folder passed for an empty archive](empty-folder-exports-well.md)
- [A first start on a full disk blocked every later one](empty-key-blocked-starts.md)
- [An origin that came back with an empty disk lifted the doubt about what it had published](empty-origin-lifted-the-doubt.md)
- [End after a restart was stored inside a partner's show](end-after-a-restart-at-a-partners-number.md)
- ["Ended" was shown beside an ended partner, and no end was stored](end-beside-an-ended-partner.md)
- [A server that was out of touch ended the wrong thing](end-by-a-server-that-was-away.md)
- ["The event has ended", when it had not](end-claimed-before-done.md)
- [End threw away input that had arrived before it](end-dropped-unread-input.md)
- [End made an export succeed without what an origin that was ordered on had published](end-hid-what-an-order-published.md)
- [End made an export succeed without what a replaced origin had published](end-hid-what-leave-published.md)
- [An End or a stop that waited for a paused server lost what had arrived in the pause](end-in-a-pause-lost-input.md)
- [End never took effect on a server that was held up again and again](end-put-off-by-pauses.md)
- [A lone origin stored its End at its partner's number](end-stored-at-a-partners-number.md)
- [An End that no server could store was lost](end-that-nobody-could-store.md)
- [A viewer that came between two events exited in the second](end-timer-ends-the-next-event.md)
- [An end was not stored if no run could begin](end-without-a-run-is-not-stored.md)
- ["Ended" was shown while kept input was still being copied](ended-before-kept-input-came.md)
- [The control room said "Ended" while the archives were still marked](ended-before-the-marks-went.md)
- [An ended event went on air again, and "ended" could be false](ended-event-went-on-air.md)
- [An event's end was misplaced, forgotten or not copied](event-end-misplaced.md)
- [A standby that reached only etcd ended the event again](event-ended-twice-across-a-cut.md)
- [An event had another number on the standby](event-numbers-differed.md)
- [`--event last` with times gave the event before a lost one](excerpt-beyond-a-lost-event.md)
- [An excerpt hid what could not be read](excerpt-hid-a-hole.md)
- [Only a tracker could tell a viewer that its ticket had expired](expiry-unknown-to-viewer.md)
- [An export gave all sound the first encoder's quality](export-degrades-sound.md)
- [An export lost sound without a word](export-loses-sound.md)
- [LATM and Opus could not be exported to some formats](export-of-latm-and-opus.md)
- [Over RTMP an export could be out of order, or repeat frames, and succeed](export-order-unproved.md)
- [An event's export had what came after its end](export-ran-past-the-end.md)
- [An export replaced a file that came while it ran](export-replaces-a-file.md)
- [An export succeeded with the hole of a server's lost disk](export-with-unnamed-hole.md)
- [An export succeeded without what a lost disk had published](export-without-a-lost-disks-segments.md)
- [An export succeeded without the event's beginning](export-without-beginning.md)
- [An export succeeded without a damaged or lost end](export-without-end.md)
- [A pair's export succeeded though a tracker, a viewer or a silent partner knew of more](exports-that-asked-no-witness.md)
- [A silent name server stopped failover, and a standby without input deposed the origin that had some](failover-blocked-or-needless.md)
- [A page that fell back and returned used up its own ticket](fallback-uses-up-ticket.md)
- [`/healthz` and the advice said false things](false-statuses.md)
- [A joiner gave up its keyframe, a short buffer never caught up, and a segment was never ordered](fetcher-gives-up.md)
- [A file that changed its size lost every later picture](file-got-stale-parameter-sets.md)
- [A file with open GOPs gave joiners no picture](file-open-gop.md)
- [A file played twice after a crash of mixcast-ingest](file-plays-twice.md)
- [A read error in a file ended the event](file-read-error-ends-event.md)
- [A server's first input passed for live if it came in a pause](first-input-in-a-pause-passed-for-live.md)
- [A restarted x264's first keyframe was taken for a repeat](first-keyframe-taken-for-a-repeat.md)
- [A server that had pruned never copied a later show](floor-swallowed-a-later-show.md)
- [Two knocks made a viewer behind a NAT pass for open](forged-knocks.md)
- [Forged requests kept joiners out of `broadcast`](forged-requests-keep-joiners-out.md)
- [Forged calls kept an SRT encoder out](forged-srt-calls.md)
- [A still picture or a loop changes its length at a takeover (open)](frames-that-are-alike.md)
- [A full disk gave up a newer show before an older one](full-disk-took-the-newer-show.md)
- [A pair with full disks never went on with `--keep-mb`](full-pair-ignored-keep-mb.md)
- [A gang that came first kept everyone else out](gang-keeps-the-origin.md)
- [An export was out of order after a takeover by a server whose input had a gap](gap-at-an-exact-splice.md)
- [Kept input left a torn frame at a gap](gap-tore-a-frame.md)
- [A glutton got a fresh start with each new link](glutton-fresh-start.md)
- [Half a keyframe came twice after a long silence](half-a-frame-twice.md)
- [After a handover from late input, viewers played frames over 6 s old](handover-dates-old-input-live.md)
- [A refused handover could be replayed](handover-replayed.md)
- [A handover was taken back within a second](handover-was-taken-back.md)
- [After an outage of etcd, a restarted origin passed over its fit standby](head-start-ran-out.md)
- [A starved viewer can write a segment just after its 6 s](held-up-before-the-write.md)
- [A hiccup just after End cut off the copy of kept input (open if it never began)](hiccup-at-end-cut-the-kept-copy.md)
- [HLS dropped all from a still picture to the next keyframe](hls-drops-after-a-still.md)
- [Chromium's HLS player was counted twice](hls-player-counted-twice.md)
- [After a hiccup, holes were filled late, and the same time was lost again and again](holes-filled-late.md)
- [A constant-rate input made honest viewers ban each other](honest-viewers-banned.md)
- [A huge disk was called nearly full](huge-disk-reads-as-full.md)
- [A server that was not restarted gave the rehearsal as the last event](idle-partner-exported-the-rehearsal.md)
- [A script's sleep was added to the event](input-dated-from-a-scripts-start.md)
- [One IPv6 /48 shut the watch page](ipv6-customer-shuts-page.md)
- [`--keep-mb` cut a silent hole in kept input](keep-mb-cut-a-silent-hole.md)
- [An export that ended in kept input could stop short, and succeed](kept-end-cut-in-silence.md)
- [What a server that missed End had kept stayed on its disk](kept-end-of-a-server-that-missed-end.md)
- [Kept input that was lost with its `.held` file left a silent hole](kept-file-lost-with-its-mark.md)
- [A test of kept input failed now and then](kept-file-sizes-went-by-timing.md)
- [A pair's folder can take twice `--keep-mb` (open)](kept-input-beside-keep-mb.md)
- [A deposed origin's kept input put later packets into the export](kept-input-had-the-torn-frame.md)
- [An event's kept tail went to the next event](kept-input-in-wrong-event.md)
- [What only the standby got near the end was not in its partner's export](kept-input-left-on-one-disk.md)
- [An export left out what was kept in a new folder](kept-input-outside-events.md)
- [Kept input repeated frames in an export, or was left out](kept-input-with-a-gap-repeated.md)
- [A partner's copy of damaged kept input passed for whole](kept-losses-that-went-unnamed.md)
- [A second of kept input was left out between two servers' parts](kept-second-lost-between-two-servers.md)
- [A show that was only kept had no number](kept-show-had-no-number.md)
- [The lab's page put out old video after a freeze](lab-page-after-a-freeze.md)
- [After a pause, the page could show an old keyframe for a moment](keyframe-flashed-after-a-pause.md)
- [A keyframe was parted from its tables, and a pair lost a second of input](keyframe-parted-from-its-tables.md)
- [At a constant rate, playback began without the tables](keyframe-without-tables.md)
- [Forged knocks made any viewer ask its trackers twelve times a second](knocks-in-the-origins-name.md)
- [After a liar, a lane began too late](lane-after-a-liar-began-too-late.md)
- [Two packets from one member stopped all lanes of its receivers](lanes-from-a-made-up-number.md)
- [One event's end ended the next, and a viewer that woke gave up](last-end-ends-next.md)
- [A killed origin's last frames reached nobody, and players waited for a keyframe](last-push-lost.md)
- [Late frames that could still be on time were not pushed](late-frames-not-pushed.md)
- [A late input was spliced too early after a step back in the timestamps](late-input-after-a-step-back.md)
- [An export left out kept input that was late, and succeeded](late-kept-input-left-out.md)
- [Late or unordered packets took seats without a bound](late-packets-took-seats.md)
- [A standby with late input made two events of one show](late-standby-split-the-event.md)
- [A late write took a leave back, after etcd had been wiped](late-write-to-a-wiped-etcd.md)
- [The failover simulator's checker excused real losses](lenient-failover-checker.md)
- [`broadcast` refused the trackers that a large event needs](link-names-too-few-trackers.md)
- [`archive list` succeeded with a hole in mid-event](list-excused-a-pruned-middle.md)
- [An export could be an hour off when the clocks changed](local-time-came-twice.md)
- [An export by local times succeeded without segments from those times](local-times-left-out-an-overrun.md)
- [A lone origin's restart after 14 hours passed for a takeover](lone-restart-passed-for-a-takeover.md)
- [A server that missed a term, and runs a later show alone, confuses the events](lone-show-in-a-missed-term.md)
- [A show with lower numbers was merged with the one before](lone-show-merged-with-the-last.md)
- [Lone shows after a missed takeover change their numbers, or are not missed](lone-shows-after-a-takeover.md)
- [A lone viewer found a restarted origin late while the trackers were down](lone-viewer-missed-a-restart.md)
- [After a long cut a viewer skipped what it was owed](long-cut-skips.md)
- [A long kept stretch moved later events' numbers](long-kept-stretch-moved-numbers.md)
- [With rare keyframes a takeover stopped the picture for 9 s](long-keyframe-interval-takeover.md)
- [Viewers took their neighbors' losses for a fight over their own uplink](loss-of-others-passed-for-ours.md)
- [Servers deposed each other by turns over a line that lost half its packets](lossy-link-flapped.md)
- [On a pair, a lost end note merged two events](lost-end-merges-a-pairs-events.md)
- [Lost kept input left a silent hole](lost-kept-input-exports-well.md)
- [A viewer played nothing more after its only neighbor's address changed](lost-neighbor-old-address.md)
- [A lost packet made a successor publish sound again](lost-packet-repeats-sound.md)
- [One lost datagram of sound spoiled the export](lost-sound-spoiled-export.md)
- [One member froze all below it with made-up numbers or rows](made-up-numbers.md)
- [A mark as incomplete failed every later export](mark-failed-later-events.md)
- [A takeover just after a break in the input fails whole exports](marked-after-a-break.md)
- [Viewers played a moment twice with a late standby or a second origin](moment-plays-twice.md)
- [A component that was moved lost `muted`](moved-component-unmuted.md)
- [A folder that is moved after a stop with leave fails the export](moved-folder-fails-the-export.md)
- [A new disk numbered the events differently](new-disk-renumbered-events.md)
- [A prune deleted the next day's show, and kept the older one](next-days-show-pruned.md)
- [A new encoder's input passed for a backlog](next-encoder-dated-old.md)
- [The next event's export failed if only one server was started for it](next-event-marked.md)
- [Match 1's export ended with frames of match 2](next-match-ended-the-last.md)
- [A standby that was stopped while it waited to part had not ended the event](not-ended-while-parting.md)
- [Numbers fell on a new machine, and two lone origins used the same ones](numbers-fell-or-came-twice.md)
- [Flags took "nan", and 010 for eight](numbers-that-are-not-decimal.md)
- [With etcd wiped, an old disk went on air](old-disk-acted.md)
- [An export succeeded with the hole of a folder that was put back](old-disk-left-an-unnamed-hole.md)
- [An origin that published input over an hour old deposed itself](old-input-deposed-its-origin.md)
- [Last week's kept show came in front of the final](old-kept-show-in-this-event.md)
- [Today's show gave way, and last week's kept input stayed](old-kept-show-outlived-the-newest.md)
- [`--oldest-gives-way` deleted nearly all](oldest-gave-way-entirely.md)
- [One address made a good show unhealthy](one-address-fails-show.md)
- [The end of one server's input closed that of a standby which was away, or had a hiccup](one-input-closed-the-other.md)
- [One late echo makes a browser think its uplink narrow](one-late-echo-cuts-a-browsers-uplink.md)
- [An altered viewer can use one ticket once at each tracker](one-ticket-at-each-tracker.md)
- [One ticket served a viewer on the mesh and another by HTTP](one-ticket-by-mesh-and-http.md)
- [One ticket admitted fifty addresses](one-ticket-many-addresses.md)
- [With open GOPs, browsers had no picture and the control room stayed green](open-gop-stays-green.md)
- [An origin's death today failed the export of last week's event](open-term-failed-an-earlier-event.md)
- [An open term was dated a day early after a handover](open-term-misdated.md)
- [A rehearsal held the final's kept opening](opening-went-to-the-rehearsal.md)
- [The page played Opus without sound](opus-not-heard.md)
- [If the origin dies before the show, the standby's export fails](origin-dead-before-the-show.md)
- [`origin` had no metric of its failover](origin-lacks-failover-metric.md)
- [`mixcast origin` counted itself as a partner, and `handover` reported what had not happened](origin-named-itself.md)
- [Two dozen sites could keep every viewer from the origin](origins-links-filled.md)
- [A viewer had over 20 neighbors](over-twenty-neighbors.md)
- [What a cut-off origin published after End became an event](overrun-became-an-event.md)
- [An encoder that ran on failed the next match's export](overrun-displaced-the-next-match.md)
- [An End that only etcd had was stored inside a later show](owed-end-split-a-later-show.md)
- [A fan's own upload cost the page its place](own-upload-cost-the-place.md)
- [Packets that only the dead origin had were missing from an export that succeeded](packets-lost-at-a-takeover.md)
- [The page took one server's word for the end](page-believed-one-server.md)
- [Being offline stopped the page for good, and the safety net could fill its memory](page-dead-ends.md)
- [The page said "ended" through the next event, and "Live" without a picture](page-false-words.md)
- [The page jumped once a second if sound came in batches](page-jumped-with-batched-sound.md)
- [A page lost a second when its edge died](page-lost-a-second-when-its-edge-died.md)
- [A page could not change its way once its own site was dead](page-needed-its-dead-site.md)
- [The page showed video twice, or over 6 s old](page-old-video.md)
- [A page that lost UDP never tried `broadcast`'s WebSocket](page-stayed-without-udp.md)
- [A page stayed for good on a relay that had no video](page-stays-on-a-cut-off-relay.md)
- [The page took "The event has ended" back, and hid the last pictures](page-took-the-end-back.md)
- [The page fell to unverified HLS for good, and played a stranger's](page-unverified-hls.md)
- [Good tickets lost the picture in a tracker's second outage](passes-stale-after-return.md)
- [One browser on a relay's WebSocket cut off the others in a tracker's outage](passes-stale-by-guest.md)
- [A viewer that was paused just after the end never played the ending](pause-dropped-the-ending.md)
- [A pause of the origin was taken for the encoder's silence](pause-taken-for-silence.md)
- [A standby that was paused in a handover took over when it woke](paused-standby-took-over-late.md)
- [Pruning the rehearsal took the opening off the final](prune-drops-a-pairs-opening.md)
- [`archive prune` kept too little beside a running origin](prune-keeps-too-little.md)
- [A prune did not free kept input](prune-left-kept-input.md)
- [After a prune, `--event` and `--from` gave another part](prune-moved-events.md)
- [A prune took a hole for a break](prune-notes-a-false-break.md)
- [A prune revives an end that was taken back](prune-revives-an-end.md)
- [A prune removed the newer show first](prune-takes-the-newer-show.md)
- [The partner undid a prune](prune-undone.md)
- [An event's middle passed for pruned](pruned-middle-exported-well.md)
- [A successor published old frames again across a gap](published-again-across-a-gap.md)
- [Published segments died with their only disk while the standby ran](published-from-one-disk.md)
- [A `published` line named empty rungs](published-line-with-empty-rungs.md)
- [One read error left a hole in the partner's archive](read-error-dropped-copies.md)
- [A handover that was reported as refused took place seconds later](refused-handover-happens.md)
- [`--event last` gave the rehearsal, if the show had only been kept](rehearsal-passed-for-a-kept-show.md)
- [`product.relay` failed now and then](relay-test-starved.md)
- [One neighbor could fill a server's queue of repair orders](repair-queue-filled.md)
- [A packet kept from the rehearsal ended the event](replayed-end.md)
- [Showing the same video again deleted kept input](rerun-erases-kept-input.md)
- [A program that left could close its successor's port](restart-closes-the-port.md)
- [After a restart the status said that viewers miss video](restart-counted-as-missed.md)
- [A restart erased intact segments behind one flipped bit](restart-erased-intact-segments.md)
- [A restarted origin believed nobody, and moves fed on themselves](restart-on-slow-lines.md)
- [A backup that was put back exported without the rest](restored-backup-ignored-the-mark.md)
- [A whole file from a backup made the export fail](restored-file-reads-as-damaged.md)
- [An origin that took its audience back exported without its rival's part](rivals-part-went-unnamed.md)
- [The control room said "Ended" while the end waited](room-says-ended-while-it-waits.md)
- [With the package, root's commands did not see what the service sees](root-is-not-the-service.md)
- [One round of a short loop passed for another](round-of-a-loop-passed-for-another.md)
- [RTMP aggregate messages were dropped in silence](rtmp-aggregates-dropped.md)
- [RTMP turned some surround sound into garbage](rtmp-garbles-sound.md)
- [RTMP lost the end of a stalled stream](rtmp-tail-lost.md)
- [A rehearsal and a show with the same video became one event](same-video-merges-events.md)
- [Four reproductions no longer reached their trigger, and one test failed under load](scripts-that-missed-their-trigger.md)
- [After a takeover, an export deleted seconds of a loop's sound](seam-deleted-a-loops-sound.md)
- [While a tracker was down, two unaltered viewers played on one ticket](seat-shared-beside-a-dead-tracker.md)
- [A refused second start closed the running show's port](second-start-closes-port.md)
- [One stranger could take every turn at a seed](seed-turns.md)
- [The package's settings could be read by every user](settings-readable-by-all.md)
- [A viewer left BBR under half of a line with a short buffer](short-buffer-yields-by-luck.md)
- [A stranger that tells the trackers nothing takes several streams](silent-glutton.md)
- [A silent name server held up `watch`, though another tracker worked](silent-name-stalls-watch.md)
- [A viewer could be silent for over 4 s](silent-viewer.md)
- [A frame that the encoder skips fails the export while a partner is down](skipped-frame-fails-the-export.md)
- [The delay left promise 3's slack unused](slack-unused.md)
- [Slides without sound were exported with a length of 0 s](slides-export-no-length.md)
- [A first handover between slow disks costs viewers a few frames](slow-disk-handover.md)
- [Input that waited for a slow start was dated as live](slow-start-dated-live.md)
- [A viewer whose clock was slow played video over 6 s old](slow-viewer-clock.md)
- [Lanes from the origin never paused, and its restart shed viewers](small-audience-and-restart.md)
- [A source that falls behind without a pause is played late (open)](source-falls-behind.md)
- [A splice lost or repeated frames and sound](splice-loses-or-repeats.md)
- [An SRT encoder with FEC lost packets in an outage](srt-fec-outage.md)
- [An SRT encoder with FEC lost every repaired packet](srt-fec.md)
- [SRT input was lost while the origin was held up](srt-input-left-unread.md)
- [SRT's very last packets were not sent again](srt-last-packet-lost.md)
- [SRT input was lost in an outage and at every close](srt-loses-input.md)
- [An SRT encoder swamped its own line](srt-swamps-its-line.md)
- [The end of an SRT stream could be lost without a word](srt-tail-unnamed.md)
- [Anyone could publish by SRT, without the passphrase](srt-without-passphrase.md)
- [A standby that lacked 10 s said 200 and went on air](stale-record-made-a-server-fit.md)
- [A standby never warned that its disk was filling](standby-disk-never-warns.md)
- [At End, a standby dropped the last of a backlog that it had read](standby-dropped-the-end-of-a-backlog.md)
- [A standby without `--tickets` opened the event to all](standby-dropped-the-tickets.md)
- [A stopped or cut-off standby exported half the event](standby-exported-half.md)
- [A standby answered 200 before it had caught up, or while etcd refused its writes](standby-healthy-too-soon.md)
- [A standby without the end's time exported without what had been published with leave](standby-lacked-the-ends-time.md)
- [The standby scenario reported one break of promise 1](standby-scenario-breaks-once.md)
- [Frames that only the standby got were thrown away](standbys-frames-thrown-away.md)
- [One neighbor's statuses silenced the origin](statuses-silence-origin.md)
- [A step down was planned anew after it had cut the old rung](step-down-was-planned-twice.md)
- [Rewind has segments that no server announced](stored-and-never-announced.md)
- [Rewind tears a picture where a ladder reconnects](slot-between-keyframes.md)
- [Story tests passed by luck](stories-passed-by-luck.md)
- [At a restart a stranger could move the clock by a day](stranger-moves-clock.md)
- [After a lone show in lower numbers, an export succeeded with half of the show before](stray-show-hid-a-hole.md)
- [`view` was healthy while its player got nothing](stuck-player-healthy.md)
- [Subjects that were not UTF-8 shared a seat](subjects-share-a-seat.md)
- [With tables on a timer, players began without them](tables-on-a-timer.md)
- [A viewer that shared its tag with the only relay never played](tag-of-the-only-relay.md)
- [An exact takeover still stopped the page, `watch` and HLS until the next keyframe](takeover-stopped-the-players.md)
- [The picture stopped for over 3 s when etcd's leader died with the origin](takeover-with-etcds-leader.md)
- [A server took a term below that of its own copies](term-below-its-copies.md)
- [With three servers, a replaced origin went on publishing through the third](third-server-kept-old-origin-going.md)
- [A replaced key, a paid run and an event's id passed for want of a marker](three-doubts-passed-in-silence.md)
- [One ticket was any number of seats](ticket-spellings.md)
- [Local times that reached over an end hid a lost part](times-across-an-end-hid-a-hole.md)
- [After a move to a new folder, times counted from the move without a word](times-count-from-a-move.md)
- [`--from` counted past kept input that was lost](times-counted-past-a-lost-opening.md)
- [`--from` and `--to` did not cut inside kept input](times-did-not-cut-kept-input.md)
- [Times counted from the first published frame](times-skipped-a-kept-opening.md)
- [The tracker's answers stopped the stream](tracker-answers-stop-stream.md)
- [A tracker that missed the rehearsal's end made early viewers of the show exit](tracker-missed-end.md)
- [True breaks were not counted, and `--event N` gave the show after](true-breaks-were-not-counted.md)
- [Trackers, relays and etcd must be trusted](trusted-servers.md)
- [A page on a server's WebSocket stayed with the standby](tunnel-after-handover.md)
- [Two origins that began within a second made honest viewers ban each other](twin-origins-ban-viewers.md)
- [Two lone origins that had waited for their tracker published the same numbers](twins-that-waited.md)
- [With two encoders a moment came twice, for viewers and in an export that succeeded](two-encoders-repeat.md)
- [With two muxers, a takeover lost or repeated sound](two-muxers-sound.md)
- [An uneven source that had lost time was never played again](uneven-source-never-plays-again.md)
- [An upgrade after a handover failed the event's export](upgrade-after-a-handover.md)
- [After an upgrade, a whole event in a new folder fails its export](upgrade-then-new-folder.md)
- [An origin whose disk hung, or that reached no viewer, was never replaced](useless-origin-stayed.md)
- [A standby's hung disk, and an origin that no viewer ever reached, went unnoticed](useless-servers-unnoticed.md)
- [A viewer of version 1 says that no tracker answers](version-1-is-not-told.md)
- [A folder that was put back with its key exported a hole, and succeeded](viewer-was-no-witness.md)
- [Viewers were told that the event was over while a standby still had input](viewers-sent-home-too-soon.md)
- [Input that waited for a term or a number was dropped](waiting-input-dropped.md)
- [A lone origin that waited for a safe number stopped reading after 32 MB](waiting-origin-stopped-reading.md)
- [`watch` served old video, and HLS hid a break and missed the end](watch-and-hls.md)
- [WebSockets took the open files that the archive needs](websockets-take-files.md)
- [A disk that was lost in mid-event exported with a remark, and succeeded](witnesses-not-heeded.md)
- [A pair's export succeeded though a trace of a lost disk's segments was left](witnesses-word-forgotten.md)
- [An export guessed between a wrong clock and a second showing](wrong-clock-or-second-showing.md)
- [A request that was given up undid a later one](abandoned-request-comes-back.md)
- [Audio that joined a ladder came before the tables that name it](audio-overtook-its-tables.md)
- [One unreadable sector cost a whole chunk, and was never mended](bad-sector-was-never-mended.md)
- [The control room stored a wrong start, and copied a replaced key](control-room-sent-what-nobody-meant.md)
- [`--oldest-gives-way` deleted five chunks a second](each-writer-gave-way-by-itself.md)
- [An End just after a start or a Begin stopped both servers](early-end-stops-both.md)
- [A pair filled etcd, and an expired login failed a call](etcd-fills-up.md)
- [Above 20 Mbit/s a standby never caught up](fast-stream-never-caught-up.md)
- [With FFmpeg 6.1 or later, a read error in the input file ended the event](file-read-error-ended-the-event.md)
- [Ordinary files aired mute, garbled, sideways, or with what was cut off](files-copied-that-needed-converting.md)
- [A flag brought back a replaced stream key](flag-brings-back-stream-key.md)
- [Input was spliced across an End, or fell between two events](input-across-an-end.md)
- [`--keep-mb` removed spooled input that the kept video needed](keep-mb-took-needed-input.md)
- [`keep_mb = 5.000` pruned the recording to 5 MB](keep-mb-with-a-point.md)
- [With edges, the lab excused viewers who never played](lab-excused-viewers-without-a-picture.md)
- [The lab counted trackers and pongs as neighbors](lab-miscounted-neighbors.md)
- [A ladder's viewers lacked a language that its first program did not list](ladder-lost-a-language.md)
- [Nothing was replicated after an End](no-replication-after-end.md)
- [An old End ended the next match](old-end-ends-next-event.md)
- [Older settings won after etcd was restored](old-settings-win.md)
- [Two posters at once left a server without any](poster-lost-in-a-race.md)
- [A prune during an export put the sound out of step](prune-spoiled-a-running-export.md)
- [A whole export named a loss after about one reconnection in nine](reconnection-named-as-loss.md)
- [A match with video had no recording](recording-was-guessed.md)
- [A revoked edge came back](revocation-does-not-hold.md)
- [RTP with packets of 204 bytes lost data on a perfect line](rtp-header-guessed.md)
- [A server that slept through a match reopened it](sleeper-reopens-match.md)
- [The space bar turned a fan's upload back on](space-turned-sharing-back-on.md)
- [After a power cut, synced input was never replicated](stale-mark-hid-spooled-input.md)
- [A stall of 0.5 s cost each transcoded rung a keyframe interval](stall-cost-a-transcoded-rung.md)
- [`--transcode` swapped or froze its rungs when the picture changed its size](transcoded-rungs-swapped.md)
- [`--transcode` lost five pictures at each jump of the timestamps](transcoder-killed-at-new-timestamps.md)
- [Whoever could write to etcd could end the event](unsigned-record.md)
- [Webhooks and etcd failed where curl works](webhooks-and-good-receivers.md)
- [The first and last packets of a WHIP session were lost without a word](whip-ends-lost-in-silence.md)
- [Inexact sender reports cut holes into WHIP audio](whip-reports-cut-the-audio.md)
- [After a WHIP browser had muted, its sound was early for good](whip-sound-early-after-a-mute.md)
- [An answer of 202 passed for done, and a failed Save cleared the form](202-passed-for-done.md)
- [A rung's own sound was left out, and the export exited 0](a-rungs-own-sound-was-left-out.md)
- [`addresses.txt` could be read while it was empty](addresses-file-was-empty-for-a-moment.md)
- [An export exited 0 with half of a pair's event](alone-excused-half-an-event.md)
- [A caption stayed over another moment, or had its letters twice](caption-of-another-moment.md)
- [A joiner behind a symmetric NAT was dropped by every neighbor](captive-joiner-was-dropped-before-its-proof.md)
- [After a fast clock was set right, nothing went on air for as long as it had been ahead](corrected-clock-kept-the-show-off-air.md)
- [A deleted webhook still got messages](deleted-webhook-got-messages.md)
- [An edge had no room for another's death](edge-had-no-room-for-anothers-death.md)
- [An edge took the past from itself](edge-took-the-past-from-itself.md)
- [A server with an empty disk took over before it had caught up](empty-disk-overtook-a-hanging-one.md)
- [End could overtake the last input](end-overtook-a-starved-ingest.md)
- [One stage's expired credential kept an edge from starting](expired-stage-stopped-the-edge.md)
- [The export command on the screen gave another event](export-hint-named-the-last-event.md)
- [An export exited 0 without the last published sound](export-lost-the-last-sound.md)
- [An export exited 0 while its own disk showed that a partner might have more](export-passed-beside-an-unheard-partner.md)
- [Exports had another rung or language, or lacked pictures, and exited 0](exports-judged-an-event-by-one-moment.md)
- [Exports played out of order or out of step, and sites stopped](exports-played-out-of-step.md)
- [A failover just after the audio changed its PID failed a whole export](failover-at-a-new-audio-pid.md)
- [One fast clock parted an event, and the export of its second half exited 0](fast-clock-parted-an-event.md)
- [A standby with a fast clock made all edges exit](fast-clock-stopped-all-edges.md)
- [Files lost sound in silence, and aired in the wrong shape](files-lost-late-and-early-sound.md)
- [A flag brought back a stream key at a new address, and was ignored on an empty disk](flags-at-a-new-address-or-on-an-empty-disk.md)
- [A standby that was frozen through a match made an export have it twice](frozen-standby-dated-a-match-after-its-end.md)
- [A hidden tab missed an encoder's restart, and lost its sound or picture](hidden-tab-missed-a-restart.md)
- [HLS players stopped at a reconnect, at late audio and after loss](hls-players-died-at-changes.md)
- [HLS served a taken seat, and refused holders](hls-sessions.md)
- [Live HLS gave a fan another language after a reconnect](hls-swapped-languages.md)
- [A change of the ladder gave old video other names](ladder-change-swapped-old-rungs.md)
- [An event's last HLS chunk had two contents](last-chunk-differed-between-servers.md)
- [A stream of the next event began with the last one's end](last-event-outlived-itself-at-an-edge.md)
- [The link kept the title of a rehearsal](link-kept-an-old-title.md)
- [Live viewers paid for idle connections, rewind and distance](live-viewers-paid-for-others.md)
- [An export named a loss that the standby's input did not have](loss-of-equal-size-passed-for-whole.md)
- [A returning standby enforced a revocation that had been lifted](old-disk-enforced-a-lifted-revocation.md)
- [Behind the guide's proxy, one ticket served everybody](one-ticket-behind-a-proxy.md)
- [The CDN's open folder served video of a run with tickets](open-folder-served-paid-video.md)
- [A ticket's only holder was told that it is in use](own-use-took-the-seat.md)
- [Pages overfilled their own downlinks](pages-overfilled-their-own-downlinks.md)
- [Pages waited, or backed off, while they could still have played](pages-waited-while-they-could-still-play.md)
- [A private event gave viewers' addresses to anyone with the link](private-event-named-its-viewers.md)
- [A stopping edge's 404 was cached for a minute](refusals-were-cached.md)
- [With `--ticket-key`, an edge refused the ticket that it asked for](relay-ticket-refused-with-ticket-key.md)
- [A server whose TLS could not work was healthy](renewed-certificate-was-ignored.md)
- [A revoked edge could admit viewers to every later event](revoked-edge-kept-the-secrets.md)
- [Rewind outlasted the ticket](rewind-outlasted-the-ticket.md)
- [Rewind signed unpublished video as final](rewind-served-unpublished-video.md)
- [RTP with a dynamic payload type lost frames on a perfect line](rtp-with-a-dynamic-type.md)
- [An unproved seam in one match failed the export of its neighbor](seam-of-one-match-failed-another.md)
- [The origin sent the tickets' secrets to any key that answered](secrets-went-to-any-key.md)
- [`--oldest-gives-way` removed a seventh chunk](seventh-chunk-gave-way.md)
- [A slow export filled the disk of a show with `--keep-mb`](slow-export-filled-the-disk.md)
- [Sound before the first keyframe was dropped without a word](sound-before-the-first-keyframe.md)
- [A splice beside a gap in both inputs lost sound and lower rungs](splice-beside-a-gap-lost-side-tracks.md)
- [A match that was only spooled had no `recording`](spooled-match-had-no-recording.md)
- [A standby answered 200 and sent no video](standby-served-dead-streams.md)
- [Two swapped datagrams put a broken picture into a pair's export](swapped-datagrams-spoiled-an-export.md)
- [A switch of rung skipped what could still be played](switches-skipped-what-could-be-played.md)
- [`export --take` exited 0 from a copy that lacked its last chunk](take-without-its-end.md)
- [Marks that the disk refused passed for none, and damage showed in no health state](unreadable-marks-passed-for-none.md)
- [The upgrade discarded etcd's record, and a stale standby went on air](upgrade-discarded-the-record.md)
- [A busy server lost the last audio of a WHIP publisher](whip-lost-its-last-audio.md)
- [Short mutes by WHIP added up to a skew of almost a second](whip-short-mutes-added-up.md)
- [The rewritten export refused recordings that 45bcb271 exported](whole-exports-failed-after-the-rewrite.md)
- [A stop left a backlog, and the rungs' last pictures, behind](a-stop-left-input-behind.md)
- [An edge told rewind's secret folder to whoever answered](edge-gave-the-secret-folder-away.md)
- [The first End of a match that was only spooled took 15 s, and was 202](end-of-a-spooled-match-hung.md)
- [FFmpeg hung after its WHIP session was dropped](ffmpeg-hung-after-a-whip-drop.md)
- [Video that may be old passed for live without a word](forgiven-lag-was-silent.md)
- [A full edge dropped those who watched](full-edge-dropped-those-who-watched.md)
- [HLS audio was 404 after a reconnect with other language tags](hls-audio-vanished-with-its-tag.md)
- [The lab could not fail a silent page, or a 21st neighbor](lab-could-not-fail-a-page-or-a-21st-neighbor.md)
- [A whole export failed because a replaced term was won again](replaced-term-was-won-again.md)
- [After both lines of the encoder had failed in turn, an export had sound out of order](sound-from-behind-a-gap.md)
- [An edge kept viewers that it could give no video](edges-kept-viewers-without-video.md)
- [An edge glued the next event's video into the last one's chunk](next-event-was-glued-into-a-chunk.md)
- [A transcoded rung lacked its last pictures](a-rungs-last-pictures.md)
- [Three alerts could not fire, and one fired in every break](alerts-fired-wrongly.md)
- [An HLS player that alternated between edges was refused](alternating-hls-player-was-refused.md)
- [Chunks differed between servers after one had added or dropped audio](audio-counters-differed-between-servers.md)
- [An MKV whose B-frames began midway aired wrong timestamps](b-frames-began-midway-in-an-mkv.md)
- [A Begin killed the server during the renewal of its certificate](begin-died-during-a-renewal.md)
- [`check` passed settings with which the role could not start](check-passed-what-could-not-start.md)
- [The component's values were not true, and choices were forgotten](component-false-values.md)
- [The control room told several small untruths](control-room-told-small-untruths.md)
- [A crash lost more than the promised 0.4 s of input](crash-lost-more-than-promised.md)
- [An edge that had lost the origin answered with 200](cut-off-edge-answered-200.md)
- [A match that a cut-off primary had stored got no `recording`](cut-off-primarys-match-had-no-recording.md)
- [A run of 45bcb271 in between changed an ended event's recording](downgrade-changed-a-recording.md)
- [An End in a server's first moments opened the next event](early-end-opened-the-next-event.md)
- [An encoder's sound from before its first picture was not recorded](early-sound-was-not-recorded.md)
- [An edge miscounted its bytes](edges-miscounted-their-bytes.md)
- [Healthy edges sent their viewers away while the origin withheld video](edges-took-withheld-video-for-a-cut.md)
- [A server with an empty folder stayed off the air after a fast clock was set right](empty-folder-waited-out-a-fast-clock.md)
- [End said that a match had no video, while a silent partner had all of it](end-called-a-match-empty.md)
- [End answered 200, and the export then failed](end-confirmed-a-failing-export.md)
- [With `--exit-at-end` an End could miss its 200](exit-at-end-dropped-the-verdict.md)
- [A folder that could not be listed passed for an empty one](failed-listing-passed-for-empty.md)
- [A file left out up to 2 s before its highest rung began](file-omitted-its-opening.md)
- [Files whose tracks pause, or change their codec](files-that-pause-or-change-their-codec.md)
- [A standby that was forced on air used HLS numbers again](forced-standby-reused-chunk-numbers.md)
- [Refused clients' TLS handshakes counted as the streams' cost](handshakes-counted-as-streams.md)
- [HLS players froze when a rung or MP3 stopped, or a ladder began](hls-players-froze-at-changes.md)
- [A ladder fell silent with its first program's audio](ladder-fell-silent-with-its-first-program.md)
- [A restarted origin with a ladder dropped its viewers' links in silence](ladder-restart-dropped-links.md)
- [HLS was mute while audio came over 1 s late](late-audio-was-silenced.md)
- [A paused viewer sent its last batch to its old neighbors](late-batch-after-a-pause.md)
- [A pair's own logins jammed a slow etcd](logins-jammed-a-slow-etcd.md)
- [A server without its partner could use that partner's numbers](lone-server-entered-its-partners-range.md)
- [The loss of etcd and the standby's disk failed a whole export for good](lost-etcd-and-standby-failed-a-whole-export.md)
- [A match that was lost with its only disk failed the export of the next](lost-match-failed-the-next.md)
- [matchday.sh gave up when a server restarted during a request](matchday-gave-up-at-a-restart.md)
- [A switchover after a revocation gave away holders' seats](new-secrets-freed-all-seats.md)
- [Faults of the audience's servers that stay open](open-faults-of-servers.md)
- [An event that went on without tickets opened its paid part to rewind](open-run-opened-the-paid-past.md)
- [An export lacked part of Opus that changed its channels](opus-changed-its-channels.md)
- [A server's own line renewed a lifted revocation](own-line-renewed-a-revocation.md)
- [The package lacked files that its manual links to](package-lacked-what-the-manual-links-to.md)
- [Beside a gap in both inputs, an export lost or repeated audio, or had a torn picture](packed-audio-beside-a-gap.md)
- [A clock that was set forward stopped the stream, and broke rewind](page-clock-set-forward.md)
- [A page that had given up the mesh was slow to return, or could not](page-could-not-return-to-the-mesh.md)
- [The page dropped the signed end](page-dropped-the-signed-end.md)
- [*Back to live* forgot the edges](page-forgot-its-edges.md)
- [One slow answer spoiled the HTTP stream](page-kept-a-late-answers-doubt.md)
- [A page stayed in a mesh that kept losing pictures](page-stayed-in-a-lossy-mesh.md)
- [The page's words and controls were wrong around a break](page-words-and-controls-in-a-break.md)
- [A picked quality that stopped trapped the fan](picked-rung-trapped-the-fan.md)
- [Two requests crashed a web server](playlist-as-a-folder-crashed.md)
- [Edges on a private network made the origin "Cut off"](private-edges-read-as-cut-off.md)
- [A repeated End of a pruned match stayed 202](pruned-match-held-its-end.md)
- [A forced promotion could act although it was answered with 409](refused-force-could-act.md)
- [A replaced stream key beat the new `--stream-key` of both servers](replaced-key-beat-a-new-flag.md)
- [Video that came with a replaced stream key was exported without a word](replaced-key-was-exported.md)
- [The replay from a pair skipped every 15 s](replay-from-a-pair-skipped.md)
- [A restarted tracker let a second viewer in](restarted-tracker-granted-a-held-seat.md)
- [A resumed clock ran ahead, and a later start numbered lower](resumed-clock-runs-ahead.md)
- [A revocation by root could not be read by the service](revocation-was-unreadable.md)
- [Video was served under an earlier run's names](rungs-kept-the-last-runs-names.md)
- [Transcoders that resumed at different keyframes failed an export](rungs-that-resumed-apart-failed-the-export.md)
- [Seeks landed far off, or could not cross a break](seeks-landed-far-off.md)
- [Exports cut silence into sound whose timestamps jitter](silence-cut-into-unbroken-sound.md)
- [A slow encoder lost the picture for good, and old video passed for live](slow-encoder-lost-the-picture.md)
- [A standby that started after an End took the replay from edges](starting-standby-took-the-replay.md)
- [The status of a server with an empty disk showed an ended match as open](status-guessed-its-event.md)
- [A step down guessed rare keyframes wrongly](step-down-guessed-rare-keyframes.md)
- [SIGTERM of the primary stopped the picture for longer than a crash](stopped-primary-was-slower-than-a-crash.md)
- [A thumbnail's end passed for the poster's](thumbnail-passed-for-the-posters-end.md)
- [A transcoder's death cost its rungs up to 3 s](transcoders-death-cost-its-rungs.md)
- [The page of `mixcast watch` had no picture after a reload](watch-forgot-its-rung.md)
- [A copy of a running server's folder read as damaged](hot-copy-reads-as-damaged.md)
- [Faults of the mesh that stay open](open-faults-of-the-mesh.md)
- [The page misjudged servers that had no video](page-gave-up-on-waiting-servers.md)
- [A seek while paused started playback](seek-ends-a-pause.md)
- [Two matches became one recording across a cut](two-matches-merged-across-a-cut.md)
- [A waiting page was counted twice](waiting-page-counted-twice.md)
- [A test failed while it copied a running origin's folder](test-copied-a-vanishing-file.md)
- [A page lost the audio while only the encoder's picture had stopped](audio-lost-while-the-picture-stood.md)
- [The badge stayed green with an expired certificate, and blamed the encoder for a lost standby](badge-hid-two-faults.md)
- [`check` passed a UDP port that is used twice](check-passed-a-udp-port-twice.md)
- [A crash just after a reconnection failed a whole export](early-input-crash-fails-a-whole-export.md)
- [One HLS name had two contents, and the target duration jumped](one-hls-name-had-two-contents.md)
- [Three wrong answers between two events](ended-while-the-next-was-open.md)
- [An edge was healthy at the End of an event without video](edge-healthy-at-an-empty-end.md)
- [A server that was catching up signed an empty rewind head](empty-head-while-catching-up.md)
- [A repeated End said 200 for a match that no longer exported](end-repeated-an-old-verdict.md)
- [An excerpt of open GOPs does not play in Chromium (open)](excerpt-of-open-gops-does-not-play.md)
- [MP4 and MKV keep the first pixel shape (open)](export-keeps-the-first-pixel-shape.md)
- [An export exited 0 without input that a partner was known to have read](export-lacked-a-partners-input.md)
- [More failed reads passed for "nothing there"](failed-reads-passed-for-nothing.md)
- [A server's first answers lacked confirmed settings](first-answers-lacked-settings.md)
- [A pair's first match could not be exported if it was only spooled](first-spooled-match-had-no-end.md)
- [Good HLS folders got 403 at other edges](good-hls-folders-were-refused.md)
- [A handover just after a gap published two frames of each lower rung twice](handover-repeated-lower-rungs.md)
- [A confirmed match fails its export once a cut heals (open)](run-on-encoder-fails-the-next-match.md)
- [A new disk for an idle primary failed the next match for good](idle-primarys-disk-failed-the-match.md)
- [A ladder that falls back to one program costs a rung's viewers 4 s (open)](ladder-that-falls-to-one-program.md)
- [matchday.sh left a match open, and its next run added the next match to it](matchday-left-a-match-open.md)
- [Exports with other audio than AAC exited 0, and stopped or ran early in Chromium](mp4-that-a-browser-cannot-play.md)
- [An HLS player that starts while a lone origin restarts quits (open)](new-hls-player-quits-in-a-restart.md)
- [A new ticket resumed a paused replay](new-ticket-resumed-a-replay.md)
- [A new audio track has its first frame twice (open)](new-track-repeats-its-first-frame.md)
- [Two long outages that overlapped by 0.3 s failed a whole export](outages-that-only-meet.md)
- [A page from an organizer's web host never got the mesh's code on a narrow line](own-web-host-lacked-the-parts.md)
- [A prune that overtook `archive list` made it fail](prune-overtook-a-list.md)
- [A UDP encoder that restarts at once gives flawed pictures (open)](restarted-udp-encoder-gives-flawed-pictures.md)
- [A `view` that is restarted between events is told that its ticket is in use (open)](restarted-view-is-told-in-use.md)
- [A restored lone server used the API's ids again](restored-server-reused-event-ids.md)
- [A page that returned from a hidden tab started afresh](return-from-a-hidden-tab-restarted.md)
- [After both origins restart, a second person can keep the seat (open)](rival-keeps-the-seat-after-a-restart.md)
- [The control room stayed green when an edge had died](room-stayed-green-without-an-edge.md)
- [Between events, the partner's state and a new start time were not shown](room-was-stale-between-events.md)
- [A pair exported a rung that was transcoded from damaged pictures](rung-transcoded-from-damage.md)
- [A rung's export exited 0 without 24 of its 29 s](slides-that-a-rung-lacked.md)
- [A short stall during a break misdated the next encoder's opening](stall-in-a-break-aged-the-next-encoder.md)
- [A stall of UDP near a keyframe costs a transcoded rung that interval (open)](udp-stall-still-costs-a-rung.md)
- [Void tickets went on getting video at edges](void-tickets-kept-playing.md)
- [`page_ladder_mesh` found an HTTP stream still open](ladder-mesh-test-found-a-stream.md)
- [A page took its own held-up thread for a narrow line](held-up-thread-read-as-narrow.md)
- [A UDP encoder between two others was dropped](udp-encoder-between-two-was-dropped.md)
- [A crowd was kept out of a mesh that had room](crowd-kept-out-of-the-mesh.md)
- [A partner exported video that came with a replaced key](partner-exported-a-replaced-keys-video.md)
- [An absent server's report passed for whole](report-of-an-absent-server.md)
- [The lab's ladder had no slices](lab-ladder-had-no-slices.md)
- [The trackers saw a famine after a crowd had got in](famine-after-a-crowd.md)
- [An origin cut its rate to a quarter of its line](cut-far-below-the-line.md)
- [An exported site froze for as long as the server had been down](a-break-between-two-spools-was-not-closed.md)
- [A carried event excused the bad splices of later events](a-carried-event-excused-later-seams.md)
- [Video came twice with exit 0 if a server's clock was over 15 hours off](a-clock-that-was-a-day-off.md)
- [With slides, a short fault fails a whole export (open)](a-fault-between-slides-fails-the-export.md)
- [An export lost its first keyframe interval if the standby had the better first picture](a-mended-opening-was-taken-for-pruned.md)
- [`export --take` failed after any prune](a-pruned-take-failed-its-export.md)
- [A restarted standby's early sound came twice](a-restarted-standby-repeated-sound.md)
- [An export lacked the last two pictures, which only the standby had](a-standbys-last-pictures-fell-behind-the-end.md)
- [After a crash, input that had come faster than real time fell behind the End](adopted-input-was-dated-ahead.md)
- [A server that exits at the End did not answer an End with holes](an-end-with-holes-got-no-answer.md)
- [An excerpt was cut at a keyframe that its rung did not have](an-excerpt-was-cut-at-one-rungs-keyframe.md)
- [An End and an export confirmed a match of which an unheard partner had more](an-unheard-partner-was-excused.md)
- [A backlog beyond an eighth of the memory was lost, though the disk had room](backlog-was-bounded-by-memory.md)
- [A carried event's report had a delay of 0](carried-report-had-a-delay-of-zero.md)
- [The carrier signed half a segment](carrier-signed-half-a-segment.md)
- [`product.carry_peers` waited in vain for peers to feed a fan](carry-peers-fed-by-the-origin.md)
- [AC-3 that changed its format was copied into an MP4](changing-ac3-was-copied.md)
- [The component missed a crashed frame](component-missed-a-crashed-frame.md)
- [A desk that lost its mates stood for 9 s](desk-without-mates.md)
- [An End dropped a carried segment](end-dropped-a-carried-segment.md)
- [The End of a sound check stopped the server](end-of-a-sound-check-stopped-the-server.md)
- [An End or a stop passed over a hung input process whose sockets were empty](end-was-not-confirmed-by-the-input.md)
- [An erased mark at the standby crashed the primary](erased-mark-crashed-the-primary.md)
- [An erased mark made an export lose video, and exit 0](erased-mark-hid-spooled-input.md)
- [A server that exits after its event did not answer an End that had holes](exiting-server-did-not-answer-its-end.md)
- [An export beside a start left out a part of the backlog](export-beside-a-start-skipped-backlog.md)
- [A backlog that outgrew the disk was lost without a word](full-disk-dropped-a-backlog.md)
- [The guard starved the only path](guard-starves-the-only-path.md)
- [A partner counted as heard though its input could not be copied](heartbeats-passed-for-a-partners-input.md)
- [Short ads left freezes, and sound out of step](hls-ads-left-freezes.md)
- [A variant's backup became a rung](hls-backup-became-a-rung.md)
- [An HLS input hid missing packets](hls-damage-was-hidden.md)
- [An End passed over listed segments that could not be had](hls-end-passed-over-listed-segments.md)
- [A track of an HLS input that began late was out of step](hls-late-track-was-out-of-step.md)
- [One long segment cost those after it](hls-long-segment-ended-the-input.md)
- [A new variant was never taken](hls-new-variant-was-never-taken.md)
- [A packager's opening was lost in silence](hls-opening-was-lost.md)
- [A playlist was polled ten times as often as RFC 8216 allows](hls-playlist-was-polled-too-often.md)
- [Repacking fMP4 lost frames in silence](hls-repacking-lost-frames.md)
- [A restart of an HLS input repeated a segment, or lost some](hls-restart-repeated-or-lost-segments.md)
- [Every segment of an HLS input was refused](hls-segments-were-refused.md)
- [An HLS input lost sound](hls-sound-was-lost.md)
- [Viewers of an HLS input stayed far behind after an outage](hls-viewers-stayed-behind.md)
- [A backup of a running server exported half of a match, with exit 0](hot-backup-exported-half.md)
- [A worker that hung looked sound, and one that paused looked like a full line](hung-worker-looked-sound.md)
- [The export had segments that no server had announced](inherited-segments-had-no-line.md)
- [An input that failed at a Begin stopped the server](input-failure-at-a-begin-stopped-the-server.md)
- [Damage to the input log was exported with exit 0](input-log-had-no-checksums.md)
- [An edge answered joiners with 200, and then starved them](joiners-starved-in-the-queue.md)
- [The release before exported a newer folder's hole with exit 0](last-release-misread-a-newer-folder.md)
- [`--event last` gave the previous match while only an unheard partner had the last](last-was-the-previous-match.md)
- [The loader handed over another stream's segment](loader-gave-another-streams-segment.md)
- [One failed range request turned ranges off for good](loader-gave-up-ranges.md)
- [Shaka could not abort a request that waited for the mesh](loader-ignored-shakas-abort.md)
- [A player with the loader never climbed again](loader-kept-the-lowest-quality.md)
- [hls.js got no answer if the loader failed](loader-left-hls-js-waiting.md)
- [A narrowing line stalled only with the loader](loader-stalled-on-a-narrowing-line.md)
- [The loader waited 3.8 s for dead servers](loader-waited-for-dead-servers.md)
- [After a crash, the input log's place was missed in three ways](log-lost-its-place.md)
- [A break of 30 minutes parted an event of `mixcast origin`](long-break-parted-an-origins-event.md)
- [Offices fed nobody, and so starved each other](offices-fed-nobody.md)
- [After an upgrade, every earlier report was called incomplete](old-reports-called-incomplete.md)
- [An edge's death cost the rest of a keyframe interval](rescue-gave-up-the-interval.md)
- [A slate that two variants share stopped the server](shared-slate-stopped-the-carrier.md)
- [Packets that SRT or WHIP gave up were only logged](srt-and-whip-losses-were-only-logged.md)
- [A standby left at the End without waiting for its own input](standby-left-without-its-input.md)
- [A start deleted the input log if any file could not be read](start-deleted-a-log-that-it-could-not-read.md)
- [With `--oldest-gives-way`, a start deleted the archive and still refused to run](start-needed-room-for-the-whole-log.md)
- [A stop or a crash lost the sound from before the first keyframe](stop-lost-the-early-sound.md)
- [A copy of a stopped server's folder passed for a hot one](stopped-folder-passed-for-a-hot-copy.md)
- [A standby's export said "stored twice" without a failover](stored-twice-without-a-failover.md)
- [HLS events that b2691eab had stored still passed for transcoded](stored-variants-still-passed-for-transcoded.md)
- [The export lacked early sound that only the standby had](the-standbys-early-sound-was-left-out.md)
- [Video with a replaced key passed if the note of its admission could not be written](unwritten-admission-hid-a-replaced-key.md)
- [`--viewers-per-shard` over 8,064 aborted the edge](viewers-per-shard-aborted-the-edge.md)
- [WHIP's unconverted audio was thrown away](whip-audio-died-with-its-converter.md)
- [The wire changed while its version stayed](wire-changed-under-its-version.md)
