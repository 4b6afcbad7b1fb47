# Bug 2020: a target's trace that decays in `update` lacked the present spike

**Found by.** A model that ran the same scripts here and in NEST 3.11.

**How it showed.** Real NESTML 9.1.0 ran a rule whose target's trace decays by `y *= exp(-timestep() / tau)`, and is read after `y += 1`. Its weights ended between 1.5 and 12.5, and ours between 0.6 and 8.4.
With the trace read before the change, they still differed wherever both neurons' spikes met in one step. A script's `strictly_synaptic_vars` had the same effect, and was ignored. With an equation for the trace and without that option, they agreed.

**Cause.** We read every trace of the target as NESTML reads one that it has moved into the neuron. It moves none that `update` assigns, or that the option names.

**Fix.** The target's block reads such a trace as written, which gives NESTML's weights. The source's block may not read it, because the engine's trace never has a spike of the same step. The option may not name a target's trace. 0.9.0 refused such `update` blocks, but ignored the option.

The comparison needs a silent source: without one, NESTML forgets the target's earlier spike too soon, and reads its trace as 0.

**Test.** `NestmlSynapse.ATargetsTraceThatDecaysInTheUpdateBlockIsReadAsWrittenOrRefused`, and a row of `test_an_option_that_would_change_the_result_is_refused`.
