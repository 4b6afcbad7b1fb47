# Bug 2833: a ratio of units lost its factor in a kernel or a spike

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** `kernel K = (t / s) * exp(...)` and `emit_spike(w * T / s)` were 1,000 times too large, also in 0.10.0.

**Cause.** Both places took the number and dropped its unit.

**Fix.** They convert it as an assignment to a `real` does. A ratio keeps its factor, and a unit that NESTML would rescale, such as nA, is refused. `status` names the stored runs.

**Test.** `test_a_ratio_of_units_keeps_its_factor_in_a_kernel_and_in_a_spike`.
