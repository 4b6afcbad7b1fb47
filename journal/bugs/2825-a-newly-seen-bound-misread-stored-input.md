# Bug 2825: a newly seen bound misread a stored run's pending input

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** A run of 0.10.0 had learned weights that began at 0, and a ceiling behind two early returns. After a resume, its record differed from the undisturbed one, without a message. No release had this bug.

**Cause.** The fix of bug 2614 gave the type a ceiling. That changed the grid of the input, and with it the decoding of the stored keys, while the model's digest stayed.

**Fix.** A rule has two ranges. `CompiledRule::range` is read as in 0.10.0, from the functions as written and without `not`. It sizes the sums and checks the signs. `RuleEquations::held` has the bounds of all known forms, and serves the normalization. Only where the two differ in sign does the second count for all.

**Test.** `test_a_run_whose_ceiling_was_not_seen_goes_on_exactly`, `NestmlSynapse.OnlyPlainBoundsShapeTheInput`, `test_a_normalization_keeps_to_bounds_behind_early_returns`.
