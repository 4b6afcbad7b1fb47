# Bug 180: with a small `C_m`, `iaf_cond_exp` was a hundred times further off than stated

**Found by** a model that tested the core of 0.4.0.

**How it showed.** With 3 pF and four spikes of 20 nS, V was 0.0046 mV from the equation's solution.

**Cause.** The number of stages followed the step alone, while the error goes with the conductance over `C_m`.

**Fix.** That of [bug 60](60-conductances-near-the-threshold.md). V is now 7e-6 mV from the solution. NEST's own solver is 0.0035 mV from it here, so what remains of bug 60 holds here too.

**Test.** The case of 5 pF in `Conductances.FollowTheEquationAcrossTheThresholdAndUnderStrongInput`.
