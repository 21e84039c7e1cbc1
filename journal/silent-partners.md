# What a silent partner may have

## The problem

The standby was cut off, and 3 s later the encoder's line to the primary failed. The match went on at the standby. End was 200, and the export
succeeded with 180 of 422 pictures. It did remark that no standby's input was whole, so the evidence was on the disk.

An encoder that has stopped and a line that has failed both look like silence. The only rule for this doubted an input that stopped within 1 s of the
partner's last word. Any later failure passed, in mid-event too.

## The options

| Option | Verdict |
| --- | --- |
| Fail whenever a partner is away and the video stops before the End | Every ordinary failover fails, since the guide says to stop the encoder first. |
| Judge by the partner's spool: it is unsealed, and ends early | A replaced primary has no spool, nor has a standby that was cut off before the encoder came. A lost disk is never sealed. |
| The primary writes a `cutoff` when its input is silent for 2 s without a goodbye | It misses shorter gaps, writes three markers for each stall, and forgets the goodbye in a restart. |
| **Store two facts, and let the proof judge** | Chosen. `T.apart` says that a partner is not heard, and `T.goodbye` that an encoder left in order. |

The proof has the edit list, so it sees real gaps and not stalls. Each gap or early stop after `apart` needs a goodbye. The first meeting of all servers
voids `apart`, whatever disks they then have: the input on a lost disk cannot come back, and End would otherwise stay 202 for good.
The older rule stays for that reason. It keeps its doubt when the input stopped together with a partner whose disk is gone.

## Wrong guesses

- **Only RTMP's unpublish is a goodbye.** An encoder may just close its socket. A line that fails delivers no FIN, so an orderly close counts.
  A TCP proxy that gives up sends one too, and passes for the encoder.
- **Every gap is a doubt.** A test of one skipped frame showed that a busy encoder would fail every export while a partner is down. Gaps of up to 0.5 s pass.
- **A restarted server doubts from its last segment on.** That brought back a doubt which an earlier process had settled.

## What it costs

- While a partner is away, a connection that fails, a gap of over 0.5 s, or a UDP encoder that stops before the End fails the export until that partner is started.
  Four simulated stories had an input fall silent beside a dead partner and expected no doubt. Their encoders now say goodbye.
- An encoder that says goodbye here, and then reaches only the partner, still leaves no sign. The export remarks that the partner is not heard.
- Two more markers are synced for each absence of a partner. Partners speak version 8.

## Evidence

`SilentPartner.*`, `CutOff.AStandbyMayHaveWhatOurInputLacks…` and `product.absent_partner`. The known issue of a replaced server that was forced on air is now a plain test.
