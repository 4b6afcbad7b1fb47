# Bug 2638: each rank stops all machines for its own core

**Open.** **Found** by a model that tested 0.10.0 and had not written it, and seen before on 64 machines.

**How it shows.** Other programs keep one core busy on each of several machines, and end at about the same time. The run stops once for each rank that takes its core back. On two machines, two stops of 3 to 4 s came 3 ms of model time apart, although both cores were free before the first. No result changes.

**Cause.** `RankWorkers::change_if_due` changes only a rank whose own verdict has come, so the others do not use the stop. Their period goes on through it, and `RankWorkers::note` books the stop itself as time lost to an idle core. So the next rank is due at once.
Each rank also counts its own gain, which is none while another lacks a core.

**Fix.** None has been tried. The plan is one judge for all ranks, whose measured pauses take at most 5% of the time. On several machines, cores would then change only at a stop that happens anyway.

**Test.** `RankWorkers.AskForNoStopRightAfterAnotherRanks` is a strict expected failure, on a made-up clock. It shows the stop that is booked as a loss, and not the judging of all ranks together.
