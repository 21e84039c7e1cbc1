# Faults of the mesh that stay open

**Found by** the check of the mesh, and by sweeps on fresh seeds. The first [is mended](loss-of-others-passed-for-ours.md), and its guess was wrong.

| How it showed | What is known |
| --- | --- |
| While their neighbors' links flap, viewers play 95.6 and 96.6% on time at `--delay-ms 1800` (real processes). | Those who flap have 46% of the upload, and only bystanders with 1 Mbit/s miss. A guess: it is a true shortage, in which they are outbid. The simulator does not show it, so it has no test. |
| 7 of 100 random events with edges fail (simulated: `sweep --edges --seed 320001 --count 100 --max-viewers 40`). It was 9, and one fix came from these seeds. | In three, the page took 5 to over 20 s to load, probably by lost handshakes. In one, a page that is cut off before any answer says nothing. In two, a page returns from a fault with keyframes 8 s apart. One is not traced. |
| 9 of 200 without edges fail (simulated: `sweep --seed 310001 --count 200 --max-viewers 40`). | All have browsers, and 4 to 8 Mbit/s. |
| 8 of 80 harsh events fail (simulated). | In the six that were read, stalls on narrow, hiccuping downlinks add up, often from a first delay under 1.5 s. One has browsers with uplinks of 300 kbit/s. |
