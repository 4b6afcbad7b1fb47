# Bug 579: `iaf_psc_alpha` got too much charge with a very long `tau_m`

**Found** in the project's own documents, and shown on 0.7.1 by a model that had not written the code.

**How it showed.** With a `tau_m` of 10^7 steps, V rose by 2.367 mV in place of 2.175.

**Cause.** The test for nearly equal time constants was NEST's, and holds for any `tau_syn` once `tau_m` is that long.

**Fix.** The limit's formula is used only where its relative error is also below 1e-6. That mends `iaf_psc_alpha_multisynapse` and `glif_psc` too. Scripts and old runs keep the old test, as the quirk `nest_alpha_charge`.

**Test.** `tests/cli/models/test_extreme_neurons.py`: `a_very_long_tau_m_gets_the_equations_charge_and_in_a_script_nests`.
