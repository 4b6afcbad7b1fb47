# Bug 2634: a healthy machine is evicted in place of a dead one

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** Of 32 machines, six had slow links, and another lost power. The run evicted a healthy one, often the first, and kept the dead one.

**Cause.** The calls filled the slow links, which then looked cut. Any machine that had only just fallen silent put off the eviction of the dead, for up to three times `--evict-after`, but not that of the end of a cut.

**Fix.** The dead go first, and only machines that fell silent before their time was up are waited for. A cut at a machine that gets slow answers must last four times as long. The calls no longer fill a link, and a connection that loses its large packets is replaced by one that sends small ones. See [the design](../watching-many-machines.md).

**Test.** `Agreement.TheDeadGoBeforeTheEndOfACut`, `Agreement.ACutAtAMachineWithSlowAnswersMustLastLonger`, `Agreement.AnOverloadedMachineStaysBesideADeadOne` and `simulation.EvictsOnNarrowLinks`.
