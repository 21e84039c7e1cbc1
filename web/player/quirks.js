// What differs in WebKit, and cannot be found out by trying (journal/webkit.md).

/** Safari stops the picture for a moment at each change of `playbackRate`. */
export const stumblesAtNewRate = () => globalThis.navigator?.vendor === "Apple Computer, Inc.";

/** In WebKit for Linux, `AudioData.copyTo` crashes the tab. */
export const crashesInWebCodecs = () => stumblesAtNewRate() && /Linux/.test(navigator.platform);

/** An iPhone shows nothing but a <video> in full screen. */
export const fillsScreenOnlyWithVideo = () => !document.fullscreenEnabled && "webkitEnterFullscreen" in HTMLVideoElement.prototype;
