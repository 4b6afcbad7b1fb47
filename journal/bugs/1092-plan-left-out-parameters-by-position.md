# Bug 1092: `plan` left out parameters that go by position

**Found** in 0.8.2's tests by a model that had not written the code, while it measured bug 1090.

**How it showed.** A million neurons had five such parameters. On four processes, `plan` said 75 MB and each took 151. On sixteen, it said 52 and each took 124.

**Cause.** Such an expression becomes a number for each neuron, which every process holds. The plan counted arrays only by what reading them from the file takes.

**Fix.** It counts the arrays of populations with positions, twice, since a launcher's ranks hold them twice.

**Cost.** A rank under `mpirun` took only 129 MB, so there the plan is now a fifth too high for this model.

**Test.** `test_the_plan_counts_parameters_that_go_by_position` in `tests/cli/test_memory.py`.
