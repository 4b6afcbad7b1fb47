# Bug 1480: the advice to remove `[listed_draws]` mixed two seeds

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** After `twins.I_e = cells.I_e`, a user who followed the refusal of `--seed` got new currents for the cells and the old ones for their twins. Of a script with four stages, the first two accepted a seed that the third refused. No release had this.

**Cause.** A parameter kept its law after the script had read it, and settled stages were not written again.

**Fix.** A model with any such draw has no laws at all, in any stage, and each stage refuses another seed. The advice is gone: values that the program draws, such as `V_m` and the wiring, would still part from their copies.

**Test.** `test_a_model_that_refuses_other_seeds_has_no_law_and_refuses_in_every_stage` in `tests/python/test_nest_seeds.py`.
