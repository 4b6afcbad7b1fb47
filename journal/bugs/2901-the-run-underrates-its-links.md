# Bug 2901: the run underrates its links

**Found** in the logs of 16 real machines, while mending [bug 614](614-a-lost-disk-costs-minutes.md). **It is open.**

**How it shows.** The run put the copying of 5.2 GB at about 190 s, on links that carry 100 MB/s. So it warns that a lost disk may cost over two minutes when it may well not.
Without `--evict-after`, it also plans a replay that is as long as that copying, if its disks have room for all fresh slices. A replaced disk then does cost over two minutes.

**Cause.** It times the links that it sends beside the simulation, with a small window and on the slowest path. A recovery has a window three times as large, and uses one path.

**What was done.** The forecast and that replay now count one machine's weights, where they counted two or three. With `--spares`, the replay does not go by the measured time. A shorter replay for all runs would have made saving dearer. A probe with the full window was not built, since only real machines could show whether it is right.

**Test.** `Forms.PlanAReplacedDisksReplayWithinTheLimitThoughTheirOwnCopiesAreSlow` is an expected failure.
