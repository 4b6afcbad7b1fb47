# Bug 2591: frozen neurons reported currents of spikes that they never fired, or an old potential

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** A frozen `glif_psc` had `ASCurrents` of [−43, −297] in place of zeros. A neuron that was frozen a second time reported −60.56 mV in place of the −66 that was set. A frozen `aeif` neuron with a huge input stopped the run.

**Cause.** The program only dropped a frozen neuron's spikes. The client imitated the rest with a copy of some of its state, which missed variables and went stale.

**Fix.** A population has the key `frozen`. `NeuronGroup` puts such a neuron's variables back after each call of a kernel, and ignores its spikes and overflows. Meanwhile it is refractory, or idle in NESTML's loops, since a solver took seconds for a huge input. The reference skips it. The client's copy is gone. A subgroup without a frozen neuron pays one test for each call.

**Test.** `test_nest_frozen.py`.
