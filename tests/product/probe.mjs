// A source whose picture and sound say when they were made, and the means to read that back in a page, without
// asking the player.

const CLOCK_BITS = 24;

// The top 16 rows carry the wall clock, as the test pattern's do. At each whole second the next 16 flash.
const bit = (n) => `drawbox=x=iw*${n}/${CLOCK_BITS}:w=iw/${CLOCK_BITS}:h=16:c=white:t=fill:enable='mod(floor(round(t*1000)/${2 ** n}),2)'`;
const picture = [
  "realtime,drawbox=h=32:c=black:t=fill",
  "drawbox=y=16:h=16:c=white:t=fill:enable='lt(mod(n,30),6)'",
  "settb=1/1000,setpts=RTCTIME/1000",
  ...Array.from({ length: CLOCK_BITS }, (_, n) => bit(n)),
  "settb=1/30,setpts=N",
];

// It takes little of a core.
export function smallStampedSource(show, codec, url, { sound = "aac", muxer = "-muxdelay 0 -pes_payload_size 0 " } = {}) {
  const sources = "-f lavfi -i testsrc2=size=384x216:rate=30 -f lavfi -i sine=r=48000";
  return show.ffmpeg(`${sources} -vf ${picture} -threads 1 -c:v ${codec} -sc_threshold 0 -b:v 500k -c:a ${sound} -b:a 64k ${muxer}-flush_packets 1 -f mpegts ${url}`);
}

// With each flash, a quiet tone turns loud.
export function stampedSource(show, x264Options, url) {
  const sound = "aevalsrc='sin(2*PI*440*t)*if(lt(mod(t,1),0.2),0.8,0.1)':s=48000";
  const sources = `-f lavfi -i testsrc2=size=1280x720:rate=30 -f lavfi -i ${sound}`;
  const video = `-c:v libx264 -preset veryfast -threads 4 -b:v 2300k -maxrate 2300k -bufsize 2300k -sc_threshold 0 ${x264Options}`;
  const muxer = url.startsWith("rtmp") ? "-f flv" : "-muxdelay 0 -pes_payload_size 0 -f mpegts";
  return show.ffmpeg(`${sources} -vf ${picture} ${video} -c:a aac -b:a 128k -flush_packets 1 ${muxer} ${url}`);
}

// Runs in the page before its scripts. It puts a meter on whatever is connected to a loudspeaker.
function tapSound() {
  window.heard = { beeps: [], dropouts: 0, samples: 0 };
  const connect = AudioNode.prototype.connect;
  function tap(node) {
    const { context } = node;
    const meter = connect.call(node, new AnalyserNode(context, { fftSize: 2 ** 15 }));
    const wave = new Float32Array(meter.fftSize);
    let [readTo, loudAt, zeros] = [0, -Infinity, Infinity];
    setInterval(() => {
      const end = Math.round(context.currentTime * context.sampleRate);
      meter.getFloatTimeDomainData(wave);
      if (end !== Math.round(context.currentTime * context.sampleRate)) return;
      const { contextTime, performanceTime } = context.getOutputTimestamp();
      for (readTo = Math.max(readTo, end - wave.length); readTo < end; ++readTo) {
        const [sample, atS] = [wave.at(readTo - end), readTo / context.sampleRate];
        zeros = sample === 0 ? zeros + 1 : 0;
        if (zeros === 0) ++window.heard.samples;
        if (zeros === 8) ++window.heard.dropouts;
        if (Math.abs(sample) < 0.4) continue;
        if (atS - loudAt > 0.5) window.heard.beeps.push(performanceTime + (atS - contextTime) * 1000);
        loudAt = atS;
      }
    }, 50);
  }
  AudioNode.prototype.connect = function (to, ...rest) {
    if (to instanceof AudioDestinationNode) tap(this);
    return connect.call(this, to, ...rest);
  };
}

// Runs in the page before its scripts. `nextPicture()` resolves to the clock and the flash of the next picture, and
// to when it reaches the screen: what the browser expects for a video, and the next refresh for a canvas.
function tapPicture(clockBits) {
  const strip = new OffscreenCanvas(clockBits, 2).getContext("2d", { willReadFrequently: true });
  strip.imageSmoothingEnabled = false;
  function read(surface) {
    strip.drawImage(surface, 0, 0, surface.videoWidth ?? surface.width, 32, 0, 0, clockBits, 2);
    const white = [...strip.getImageData(0, 0, clockBits, 2).data].filter((_, i) => i % 4 === 0).map((red) => red > 128);
    return { clock: white.slice(0, clockBits).reduce((sum, set, bit) => sum + set * 2 ** bit, 0), flash: white[clockBits] };
  }
  const refresh = () => new Promise(requestAnimationFrame);
  async function fromCanvas(canvas, giveUpAt) {
    for (const before = read(canvas).clock; (await refresh()) < giveUpAt; ) {
      const [shownAt, picture] = [performance.now() + 1000 / 60, read(canvas)];
      if (picture.clock !== before) return { ...picture, shownAt };
    }
    return null;
  }
  const fromVideo = (video, giveUpAt) =>
    new Promise((resolve) => {
      video.requestVideoFrameCallback((now, frame) => resolve({ ...read(video), shownAt: Math.max(now, frame.expectedDisplayTime) }));
      setTimeout(resolve, giveUpAt - performance.now(), null);
    });
  window.visibleClock = () => {
    const surface = document.querySelector(".screen :is(canvas, video)");
    return surface.readyState < surface.HAVE_CURRENT_DATA || getComputedStyle(surface).visibility === "hidden" ? null : read(surface).clock;
  };
  window.nextPicture = () => {
    const surface = document.querySelector(".screen :is(canvas, video)");
    return (surface instanceof HTMLVideoElement ? fromVideo : fromCanvas)(surface, performance.now() + 1000);
  };
}

// How long ago the next picture was made, in ms. Null if none is shown within a second.
export function pictureAge(page) {
  return page.evaluate(async (bits) => {
    const picture = await window.nextPicture();
    return picture && Math.round(Date.now() + picture.shownAt - performance.now() - picture.clock) % 2 ** bits;
  }, CLOCK_BITS);
}

// Begins to record. The function that it returns gives the clock and the age of each picture that could be seen.
export async function recordPictures(page) {
  await page.evaluate((bits) => {
    window.pictures = [];
    (function look() {
      requestAnimationFrame(look);
      const clock = window.visibleClock();
      if (clock && clock !== window.pictures.at(-1)?.clock) window.pictures.push({ clock, age: (Date.now() - clock) % 2 ** bits });
    })();
  }, CLOCK_BITS);
  return () => page.evaluate(() => window.pictures);
}

export async function installProbe(page) {
  await page.addInitScript(tapSound);
  await page.addInitScript(tapPicture, CLOCK_BITS);
}

// Begins to record. The function that it returns tells by how many ms each beep followed its flash.
export async function listen(page) {
  await page.evaluate(() => {
    window.heard = { beeps: [], dropouts: 0, samples: 0 };
    window.seen = [];
    (async () => {
      for (;;) window.seen.push(await window.nextPicture());
    })();
  });
  return async () => {
    const [{ beeps, dropouts }, all] = await page.evaluate(() => [window.heard, window.seen]);
    const seen = all.filter(Boolean);
    const flashes = seen.filter((picture, i) => i > 0 && picture.flash && !seen[i - 1].flash);
    const offsets = flashes.flatMap(({ shownAt }) => beeps.map((at) => at - shownAt).filter((ms) => Math.abs(ms) < 500));
    return { offsets, dropouts, freezes: seen.filter(({ shownAt }, i) => shownAt - seen[i - 1]?.shownAt > 100).length };
  };
}
