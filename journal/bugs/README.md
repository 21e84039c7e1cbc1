# Bugs

One file for each: how it showed, its cause, the fix, its test, who found it, and what the fix cost. The [README](../../README.md#known-issues) has those that are open.

- [A read error spun for ever, and a little junk stopped the show](bad-input-stops-or-spins.md)
- [After an end near a takeover, no export succeeded](both-archives-stayed-marked.md)
- [`check` passed settings that could not start](check-passes-bad-settings.md)
- [Setting the clock right did not end the wait for it](clock-set-right.md)
- [`archive prune` and `export` took another archive than the server's](commands-use-another-folder.md)
- [The data folder's name was never synced](data-folder-never-synced.md)
- [`doctor` blamed a firewall for a stopped broadcast](doctor-blames-firewall.md)
- [`doctor` ignored the link's ticket](doctor-ignores-ticket.md)
- [A first start on a full disk blocked every later one](empty-key-blocked-starts.md)
- ["The event has ended", when it had not](end-claimed-before-done.md)
- [An ended event went on air again, and "ended" could be false](ended-event-went-on-air.md)
- [An event's end was misplaced, forgotten or not copied](event-end-misplaced.md)
- [An excerpt hid what could not be read](excerpt-hid-a-hole.md)
- [An export gave all sound the first encoder's quality](export-degrades-sound.md)
- [An export lost sound without a word](export-loses-sound.md)
- [LATM and Opus could not be exported to some formats](export-of-latm-and-opus.md)
- [An export replaced a file that came while it ran](export-replaces-a-file.md)
- [An export succeeded with a hole](export-with-unnamed-hole.md)
- [An export succeeded without the event's beginning](export-without-beginning.md)
- [An export succeeded without a damaged or lost end](export-without-end.md)
- [A silent name server stopped failover, and a standby without input deposed the origin that had some](failover-blocked-or-needless.md)
- [`/healthz` and the advice said false things](false-statuses.md)
- [A joiner gave up its keyframe, a short buffer never caught up, and a segment was never ordered](fetcher-gives-up.md)
- [A file with open GOPs gave joiners no picture](file-open-gop.md)
- [A file played twice after a crash of mixcast-ingest](file-plays-twice.md)
- [A read error in a file ended the event](file-read-error-ends-event.md)
- [Forged calls kept an SRT encoder out](forged-srt-calls.md)
- [An export was out of order after a takeover by a server whose input had a gap](gap-at-an-exact-splice.md)
- [After a handover from late input, viewers played frames over 6 s old](handover-dates-old-input-live.md)
- [A refused handover could be replayed](handover-replayed.md)
- [After an outage of etcd, a restarted origin passed over its fit standby](head-start-ran-out.md)
- [A constant-rate input made honest viewers ban each other](honest-viewers-banned.md)
- [A huge disk was called nearly full](huge-disk-reads-as-full.md)
- [One IPv6 /48 shut the watch page](ipv6-customer-shuts-page.md)
- [Exports left out kept input, or counted past it](kept-input-outside-events.md)
- [A keyframe was parted from its tables, and a pair lost a second of input](keyframe-parted-from-its-tables.md)
- [At a constant rate, playback began without the tables](keyframe-without-tables.md)
- [One event's end ended the next, and a viewer that woke gave up](last-end-ends-next.md)
- [Late frames that could still be on time were not pushed](late-frames-not-pushed.md)
- [The failover simulator's checker excused real losses](lenient-failover-checker.md)
- [After a long cut a viewer skipped what it was owed](long-cut-skips.md)
- [With rare keyframes a takeover stopped the picture for 9 s](long-keyframe-interval-takeover.md)
- [One lost datagram of sound spoiled the export](lost-sound-spoiled-export.md)
- [One member froze all below it with made-up numbers or rows](made-up-numbers.md)
- [Viewers played a moment twice with a late standby or a second origin](moment-plays-twice.md)
- [Numbers fell on a new machine, and two lone origins used the same ones](numbers-fell-or-came-twice.md)
- [With etcd wiped, an old disk went on air](old-disk-acted.md)
- [`--oldest-gives-way` deleted nearly all](oldest-gave-way-entirely.md)
- [One address made a good show unhealthy](one-address-fails-show.md)
- [One ticket admitted fifty addresses](one-ticket-many-addresses.md)
- [`origin` had no metric of its failover](origin-lacks-failover-metric.md)
- [`mixcast origin` counted itself as a partner, and `handover` reported what had not happened](origin-named-itself.md)
- [Being offline stopped the page for good, and the safety net could fill its memory](page-dead-ends.md)
- [The page said "ended" through the next event, and "Live" without a picture](page-false-words.md)
- [The page showed video twice, or over 6 s old](page-old-video.md)
- [The page fell to unverified HLS for good, and played a stranger's](page-unverified-hls.md)
- [Good tickets lost the picture in a tracker's second outage](passes-stale-after-return.md)
- [One browser on a relay's WebSocket cut off the others in a tracker's outage](passes-stale-by-guest.md)
- [A pause of the origin was taken for the encoder's silence](pause-taken-for-silence.md)
- [`archive prune` kept too little beside a running origin](prune-keeps-too-little.md)
- [After a prune, `--event` and `--from` gave another part](prune-moved-events.md)
- [The partner undid a prune](prune-undone.md)
- [Published segments died with their only disk while the standby ran](published-from-one-disk.md)
- [A handover that was reported as refused took place seconds later](refused-handover-happens.md)
- [A packet kept from the rehearsal ended the event](replayed-end.md)
- [A program that left could close its successor's port](restart-closes-the-port.md)
- [After a restart the status said that viewers miss video](restart-counted-as-missed.md)
- [A restart erased intact segments behind one flipped bit](restart-erased-intact-segments.md)
- [RTMP turned some surround sound into garbage](rtmp-garbles-sound.md)
- [RTMP lost the end of a stalled stream](rtmp-tail-lost.md)
- [A refused second start closed the running show's port](second-start-closes-port.md)
- [The package's settings could be read by every user](settings-readable-by-all.md)
- [A silent name server held up `watch`, though another tracker worked](silent-name-stalls-watch.md)
- [The delay left promise 3's slack unused](slack-unused.md)
- [Slides without sound were exported with a length of 0 s](slides-export-no-length.md)
- [Input that waited for a slow start was dated as live](slow-start-dated-live.md)
- [A viewer whose clock was slow played video over 6 s old](slow-viewer-clock.md)
- [Lanes from the origin never paused, and its restart shed viewers](small-audience-and-restart.md)
- [A splice lost or repeated frames and sound](splice-loses-or-repeats.md)
- [SRT input was lost in an outage and at every close](srt-loses-input.md)
- [Anyone could publish by SRT, without the passphrase](srt-without-passphrase.md)
- [A standby never warned that its disk was filling](standby-disk-never-warns.md)
- [A stopped or cut-off standby exported half the event](standby-exported-half.md)
- [A standby answered 200 before it had caught up, or while etcd refused its writes](standby-healthy-too-soon.md)
- [Frames that only the standby got were thrown away](standbys-frames-thrown-away.md)
- [One neighbor's statuses silenced the origin](statuses-silence-origin.md)
- [At a restart a stranger could move the clock by a day](stranger-moves-clock.md)
- [`view` was healthy while its player got nothing](stuck-player-healthy.md)
- [Subjects that were not UTF-8 shared a seat](subjects-share-a-seat.md)
- [One ticket was any number of seats](ticket-spellings.md)
- [The tracker's answers stopped the stream](tracker-answers-stop-stream.md)
- [A tracker that missed the rehearsal's end made early viewers of the show exit](tracker-missed-end.md)
- [An origin whose disk hung, or that reached no viewer, was never replaced](useless-origin-stayed.md)
- [Input that waited for a term or a number was dropped](waiting-input-dropped.md)
- [`watch` served old video, and HLS hid a break and missed the end](watch-and-hls.md)
- [WebSockets took the open files that the archive needs](websockets-take-files.md)
