// mpegts.js 1.8.2 holds its last one or two pictures back. When the size changes, it appends them behind the new
// initialization segment, where the browser drops them. It has no option for that, so this reaches into it
// (journal/page-ladder.md). product.page_menus fails if an upgrade breaks that.

/**
 * @param {any} source A player of mpegts.js that has had its first bytes.
 * @param {() => number} stepMs From the last picture of the old size to the keyframe of the new.
 */
export function releasePicturesAtResize(source, stepMs) {
  const { _demuxer: demuxer, _remuxer: remuxer } = source._player_engine._transmuxer._controller;
  // The demuxer calls it only before such a change.
  demuxer.dispatchVideoMediaSegment = () => {
    const [track, held] = [demuxer.video_track_, remuxer._videoStashedLastSample];
    if (held) Object.assign(track, { samples: [held, ...track.samples], length: held.length + track.length });
    if (track.samples.length === 0) return;
    track.samples.push({ dts: track.samples.at(-1).dts + Math.round(stepMs()), length: 0 }); // To be held in their place.
    remuxer._videoStashedLastSample = null;
    remuxer.remux(null, track);
    remuxer._videoStashedLastSample = null;
  };
}
