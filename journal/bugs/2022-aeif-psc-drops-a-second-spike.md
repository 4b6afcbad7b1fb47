# Bug 2022: `aeif_psc_exp` and `aeif_psc_alpha` dropped a second spike within a step

**Found by.** A model that ran the same scripts here and in NEST 3.11.

**How it showed.** With a step of 1 ms, an `I_e` of 3,000 pA and a `V_reset` of −46 mV, a neuron fired 17 times in 20 ms, and 41 times in NEST. At 0.1 ms, both fired 41 times.

**Cause.** The text resets once in a step. At a second peak its clock stopped, and the rest of the step was lost, also for the synaptic currents.

**Fix.** A second peak stops the run. NESTML's loops are not supported, and any fixed number of further resets would cost every step time. No release had these texts.

**Test.** `test_a_second_spike_within_a_step_is_not_dropped_silently`.
