# Bug 2633: one pause or death sets off a storm of calls that never ends

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** 1,008 launchers on 63 machines lost 16 of them. Five machines then opened 0.8 to 2.5 million connections each, and the run never recovered. On one computer, 32 machines on links of 160 packets a second did the same after a pause of 4 s.

**Cause.** All launchers called one leader four times a second. Whoever got no answer called more machines, dialled every stuck link anew every 50 ms, and dropped attempts that only waited in a queue.

**Fix.** Launchers talk to six others each and pass their news on, so there is no leader in a wait. A peer has one pending call, and a process has one budget of dials. See [the design](../watching-many-machines.md).

**Test.** `simulation.EvictsOnNarrowLinks` and `…AmongAThousand`, `Agreement.NoMachineGetsMoreMessagesAmongMoreMachines`, `Agreement.ASilentMachineIsCalledEverMoreRarely` and `Links.ShareOneBudgetOfDialsWhenManyAreSilent`.
