# Bug 2170: a model file could reach a port that `tau_syn` has no entry for

**Found** before 0.10.0 by a model that had not written the code. No release has it.

**How it showed.** A `receptor_type` of 3 or 4 onto `glif_cond` ran with a `tau_syn` of 2 ms and an `E_rev` of 0 mV that nobody had given. `gif_psc_exp_multisynapse` did the same from 2 on. NEST and scripts refuse that.

**Cause.** A text has four ports whatever the length of its lists, and the missing entries had usable defaults.

**Fix.** A missing entry is infinite, as in the lists of adaptation, and each entry of a list allows the infinity of the last. `check_receptor` refuses a port of the library whose time constant is infinite, and `glif_cond` demands an `E_rev` for each other port.

**Tests.** `test_a_neuron_of_the_library_has_a_port_only_for_each_time_constant` and `test_each_port_of_glif_cond_needs_its_reversal_potential`.
