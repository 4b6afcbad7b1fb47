# Bug 1092: `plan` leaves out parameters that go by position

**Found** in 0.8.2's tests by a model that had not written the code, while it measured bug 1090.

**How it showed.** A million neurons had five such parameters. On four processes, `plan` said 75 MB and each took 151. On sixteen, it said 52 and each took 124.

**Cause.** Such an expression becomes a number for each neuron, which every process holds. The plan counts arrays only by what reading them from the file takes.

**Attempt.** The plan counted the arrays of populations with positions twice, since a launcher's ranks hold them twice. That refused runs which fit ([1122](1122-the-plan-refused-a-run-that-fits.md)), and was undone. A right forecast must know how the process was started, tell these arrays from those that the file lists, and know when they share memory with the build.

**Fix.** Measuring showed two errors that had cancelled in one process, which is why the attempt overshot.

- The arrays were missing. A launcher holds them twice, in pages that its ranks share, and a rank of `mpirun` once. The plan counts them twice. The check of memory counts them twice for a launcher's whole machine, or once for each other rank.
- The neurons' coefficients were overrated: 205 MB where 61 were taken. The plan counted more of them than the neuron model has, and also for subgroups in which all neurons have the same value, as along a column of a grid. It now looks at the values.

**Tests.** `test_the_plan_counts_parameters_that_go_by_position`, which was the expected failure, and `test_the_check_of_memory_counts_parameters_that_go_by_position_once_for_a_launcher`. The test of 1122 is unchanged.
