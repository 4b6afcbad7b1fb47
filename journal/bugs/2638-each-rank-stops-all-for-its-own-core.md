# Bug 2638: each rank stops all machines for its own core

**Found** by a model that tested 0.10.0 and had not written it, and seen before on 64 machines.

**How it showed.** Other programs keep one core busy on each of several machines, and end at about the same time. The run stops once for each rank that takes its core back. On two machines, two stops of 3 to 4 s came 3 ms of model time apart, although both cores were free before the first. No result changes.

**Cause.** `RankWorkers::change_if_due` changes only a rank whose own verdict has come, so the others do not use the stop. Their period goes on through it, and `RankWorkers::note` books the stop itself as time lost to an idle core. So the next rank is due at once.
Each rank also counts its own gain, which is none while another lacks a core.

**Fix.** [One judge](../one-judge.md) decides for all ranks, and a rank only tells it what other cores would save. On several machines it never stops for cores: they change when neurons move anyway.
On one machine it stops if the slowest rank gains, and all ranks use that stop. A period begins anew after each stop.
On several machines, a core must now stay busy for 3 s before a rank starts without it.

**Test.** `RankWorkers.AllTakeTheirCoresBackInOneStop` and `UseAStopOnlyForWhatHasLasted` take the place of the expected failure, whose rank judged alone. `OnSeveralMachinesLeaveNoCoreThatIsBusyForAMoment` covers the start.
