# Bug 147: a rank that gets no core names others late, or is named itself

**Found** in the records of 0.4.0, and shown by a model that tested the running cluster. **The false name is open.**

**How it showed.** A waiting rank that twice got no core for 0.45 s named the missing rank after 2.9 s. A healthy rank on an overloaded
machine was named by the others, and after 8 s of that a SIGTERM gave up without saving.

**The lost save.** The stop counted the time in which anybody was named. It now counts for each rank, and begins anew when the rank is known to
wait for a core: its signs have ceased, and `/proc` shows a thread that could run. Ranks look at those of their own machine. With `--hosts`, the
launchers tell each other through their leader. A rank that has stood still itself begins all counts anew.
The cost: a rank that spins without a sign is waited for until `--timeout`, or a second Ctrl-C.

**The late name.** After its own pause, all that a rank knows of others is old, so it began the alarm anew. Now it names a peer that it has
probed in vain for 0.8 s of its own waking time, across its pauses. For the others, one answer is enough from a peer that has watched the
whole alarm, which a status now says. Aging the signs only while awake was rejected: they are passed on, and a dead rank's would seem young.

**Why the false name has no fix.** Take a machine that is paused for 3 s, and one on which no process of the run gets a core for 3 s. Both
send nothing, and both kernels acknowledge packets. Promise 4 has the first named within 2 s, so the second is too. The same holds for the
10 s after which a SIGTERM gives a paused rank up: under `srun` or `mpirun`, a node's only rank has no other process to speak for it.

**Tried, and taken back.** A launcher that does get a core can strike its starved rank from the others' `waiting_for`, if the launchers call each other in every wait.
With that, the test still failed in 3 of 4 runs. The likely reason is that the launcher needs 0.5 s to notice and up to 0.5 s to tell, while a name takes 0.8 s. Besides, the run does wait for that
rank, and one that is only slow is named too. Under `srun` or `mpirun`, what a rank sees of its neighbour in `/proc` does not reach other nodes.

**Evictions** do not look at names: they need a launcher, or one rank, to be silent for all of `--evict-after` (bugs 106, 179 and 243).

**Tests.** `tests/cli/machines/test_starved_ranks.py`, in which busy loops take a rank's core, with the expected failure
`a_rank_that_gets_no_core_is_not_named_beside_a_paused_one`, which shows the case that was tried, as the launcher keeps its core;
`LargeRuns.NameThePausedRankSoonAfterTheirOwnPauses`.
`the_silences_of_different_ranks_cost_no_save` failed in one of two tries without the fix.
