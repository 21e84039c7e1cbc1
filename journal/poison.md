# Poison

**Problem.** Viewers mix packets before they can check them, so one wrong packet spoils a whole subtree, and the host
that hands it over is usually honest. With 4% polluters, nearly every viewer is below one.

All figures are simulated: `mixcast-lab sim scenarios/NAME.toml --seed 1`, 1,000 viewers, delay 1,500 ms, one run each.
The simulator counts a seal's bytes but not its CPU time.

| Defence | Commit | finals p99, overhead | hostile p99, overhead | hostile promises |
| --- | --- | --- | --- | --- |
| Seals, each viewer wary by itself for a minute and more | d1d1317 | 355 ms, 13.5% | 567 ms, 22.5% | held; worst stretch 99.29% |
| Alarm, then the top gate only (no seals) | 201affe | as with the alarm: none is raised | 6,000 ms | 0.8% on time |
| Always sealed | 67b6d7f | 388 ms, 18.9% | 469 ms, 20.8% | held; 99.80% |
| **Alarm, then seals** | e9ef6a6 | 355 ms, 13.5% | 469 ms, 20.8% | held; 99.57% |

The first row also lacks the defences of [liars.md](liars.md). No run banned an honest viewer.

- **The top gate does not work with lanes.** A viewer needs all six lanes to decode, and each comes from a host that is
  waiting to decode too. Only repair is left, and it does not keep up. It was not tuned.
- **Always sealed** is the simplest, and costs 9% of the delay and 5 points of overhead when nobody attacks.
- **Wary by itself** left every joiner to be poisoned once. With the alarm it hears of it in its first status.

## Details that mattered

- At first each row had a signature of its own, checked only if the row was passed on. That was still over a third of a real
  viewer's CPU. Now the rows are the leaves of a Merkle tree with one signature, and every seal is checked at once: 30 checks a
  second for 80 to 100. A seal grew from 64 bytes to 89 for a typical frame, and 7 came back by leaving out the coefficients.
  Nodes of 16 bytes would have cost another 2% of the upload, and an eighth packet for such a frame even without an attack.
- One forged number far ahead made a lane's next order begin there. Births rise with numbers, so the next verified
  segment exposes it.
- A failed segment used to cast doubt on all who had claimed a row of it. Keeping the rows of those who had been
  truthful, and dropping a convict's rows at once, cut failed segments from 4,121, 6,928 and 3,666 to 2,829, 3,745 and
  2,752 (400 viewers, 8% polluters, 60 s, three seeds). The p99 did not move clearly.

## Still weak: the first seconds of an event

While the audience doubles every second or two, the p99 is above 1 s and there is little room for an attack. In
hostile.toml cut to 13 s, 16 seeds missed 6 to 81 segments each over all viewers, nearly all born in the first 5 s. An
early viewer that leaves soon after 30 s can fall below 99% that way; earlier commits did so.

Wrong guesses, in segments missed over 12 seeds with polluters but no liars (208 and 263 for two near-equal commits):
it is not the moment of the alarm (always sealed: 231), nor the seals left unchecked (all checked: 192). Sealing as such
is half of it: with free riders only, 11 became 133. Booking the seals' bytes gave 131, but with liars too it made
things worse (535 to 742 over 16 seeds), and was dropped.

A wary joiner now passes over a keyframe if a later segment is still missing at two fifths of the delay. With 300 viewers, 34 s and
36 seeds, that took missed segments from 181 to 117 and broken runs from one to none, and added 0.7 s to the slowest starts.

## Where it stands

Just before the last tuning (431b029 before its rebase), simulated `hostile.toml` kept every promise on seeds 1 to 6, at 1,800 and at
4,000 ms: p99 at most 523 and 583 ms, worst stretch 99.89%, at most 0.5% told to retry, 19 neighbors, no honest viewer banned.
Real processes are in [measurements.md](measurements.md). What follows is older.

`hostile.toml`, simulated, 1,000 viewers, seeds 1 to 3, with the mesh of 0556d70 as it was before its last rebase. Every
promise held, and no honest viewer was banned.

| Delay | p99, ms | Worst stretch | Told to retry | Most neighbors |
| --- | --- | --- | --- | --- |
| 1,500 ms | 537, 463, 474 | 99.58% | 0.3% at most | 20 |
| 4,000 ms | 568, 895, 573 | 99.91% | 3.5%, 1.0%, 0.8% | 20, 21, 20 |

At 4,000 ms two runs miss the contract's conditions for quoting a figure: retries on seed 1, neighbors on seed 2.

One run at 20,000 viewers (seed 1, 1,500 ms) kept every promise too, with no honest viewer banned: p99 529 ms, worst
stretch 99.61%. It also misses those conditions, with 21 neighbors and 1.02% told to retry.
