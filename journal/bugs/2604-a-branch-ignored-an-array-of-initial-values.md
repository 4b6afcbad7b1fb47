# Bug 2604: a branch ignored an array of initial values

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `--set population.G.params.sfa=[0,0]` left the state alone, and `--restart` refused that name.

**Cause.** Only the reader of populations knew that `sfa` stands for `sfa_1` and so on.

**Fix.** Both use `numbered_lists`.

**Test.** `test_a_branch_sets_and_restarts_an_array_of_initial_values`.
