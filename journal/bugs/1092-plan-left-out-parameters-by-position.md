# Bug 1092: `plan` leaves out parameters that go by position

**Found** in 0.8.2's tests by a model that had not written the code, while it measured bug 1090.

**How it showed.** A million neurons had five such parameters. On four processes, `plan` said 75 MB and each took 151. On sixteen, it said 52 and each took 124.

**Cause.** Such an expression becomes a number for each neuron, which every process holds. The plan counts arrays only by what reading them from the file takes.

**Attempt.** The plan counted the arrays of populations with positions twice, since a launcher's ranks hold them twice. That refused runs which fit ([1122](1122-the-plan-refused-a-run-that-fits.md)), and was undone. A right forecast must know how the process was started, tell these arrays from those that the file lists, and know when they share memory with the build.

**Open.** Allow up to 16 more bytes in each process for each neuron and each such parameter.

**Test.** `test_the_plan_counts_parameters_that_go_by_position` in `tests/cli/test_memory.py` is expected to fail.
