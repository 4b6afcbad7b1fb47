# Bug 1202: a thread that was stuck in its wait never got its machine evicted

**Found** in the tests of 0.8.2 by a model that had not written the code.

**How it showed.** Six machines of two ranks ran with `--evict-after`. `ptrace` held the main thread of one machine's second rank while it waited for spikes. The others named that rank, but evicted nobody, and all exited with 3 after `--timeout`. No saved step was lost.

**Cause.** The service task never polled while the main task waited on the transport, so the rank heard nothing. That hid it from each rule for evictions. It was not paused, since its monitor still gave signs of life. It never learnt that it held others up. And it was no end of a cut link, since only ranks of its own machine probed it.

**Fix.** The service task polls once the main task has spent seven ticks in one wait, which should last five at most. The rank then answers, and is slow like one that is stuck in its work. So its machine is evicted after `--progress-timeout`.

**Cost.** That limit is by default the longer one. It now also holds for such a rank without `--evict-after`, in place of `--timeout`, and for a machine's first rank, which looked like an end of cut links.

**What failed.** `Watch::unreachable` could tell of ranks on the same machine too. That evicted the right machine, but also one whose thread was held for only 7 s, with `--evict-after 2` and `--progress-timeout 100`.

**Test.** `Liveness.ARankThatIsStuckInItsWaitIsSlowAndKnowsIt`.
