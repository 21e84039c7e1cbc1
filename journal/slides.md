# Slides through Media Source

**Problem.** A shared screen may send a picture only every few seconds, while its audio goes on. A page that plays through Media Source, as on plain HTTP and on every iPhone, was black and mostly silent.
Media Source plays only where all tracks have data, and mpegts.js holds the last picture until the next tells its length. So the player reopened without video after 2 s, and again with it at each keyframe.
WebCodecs drew the slides, but called them live for 1.1 s and then dimmed them under a spinner.

| Option | Why not |
| --- | --- |
| Repeat the last picture | Only a keyframe can be repeated. An empty P-frame needs an encoder for each codec. |
| Give each picture a long duration, and overlap them | It reaches into mpegts.js, and decoders hold pictures back until more come. Not built. |
| **Play only the audio, and show each picture as the poster** | A clip from the last keyframe, with an end, makes every decoder put out its last picture. It costs that GOP's decoding for each slide, and a JPEG. |

`web/player/still.js` took five wrong guesses, each seen in screenshots or in the element's events:

- A clip of one picture gave nothing, since mpegts.js holds it back. Two copies of the keyframe follow it.
- Chromium drew black for about one slide in ten on a busy machine: `seeked` comes before the picture. It now waits for the frame callback.
- The newest picture is the wrong one with B-frames: half of the slides were left out. It shows the one that is due by the audio's time.
- In WebKit, mpegts.js turns any seek into the first second into one to 0.1 s. Steps of 0.35 and 1.5 s avoided that, but WebKitGTK cuts each picture to 0.1 s. Ten copies of the keyframe go first.
- WebKitGTK failed a third to a half of the seeks that came before `loadeddata`.

At 1.5 s apart another fault showed: a picture's own step counted as time without audio, so the player reopened without sound.

With slides 1, 1.5 and 3 s apart, Chromium now shows every one after the second, and WebKitGTK did so at 3 s. `product.page_slides` has the 3 s in both of Chromium's players.

**Still open.** Slides without any audio that are over 2 s apart look like a break, in both players. After the return to video, WebKitGTK stood still behind its seek for 5 s or more in four of seven runs; that is not traced.
