# Bug 313: `plan` missed an edge file's hubs, and rings beside one long delay

**Found by** a model that tested the fixes of bugs 285 and 301. Release 0.5.0 had both.

**How it showed.** 53 MB were planned and 296 taken for a readout inside an edge file; 39 and 130 where one neuron had long delays.

**Cause.** A file's rows were taken as even over its targets, and any projection's longest delay as one that every process has.

**Fix.** The survey of a file samples up to 65,536 rows, and the plan deals out the targets that stand out like small projections. A count for each neuron would
have cost every one of thousands of small files that memory. A delay counts as reached only from a projection that reaches all processes (see also bug 348).

**Test.** `test_the_plan_is_of_the_process_that_has_an_edge_files_hub` and `test_one_neurons_long_delays_hide_no_other_process_from_the_plan`.
