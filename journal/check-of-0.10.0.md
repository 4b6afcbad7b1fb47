# The check of release 0.10.0

A model that had written none of the code checked the release as its users would, on four cores of a machine whose load was 80 to 190.

## The scripts that showed the bugs of 0.7.1 and 0.8.2

These 187 scripts lie outside the repository. They ran against an installation of `361b5afd`, with real Slurm and NEST 3.11. Most also ran at `e3aa33a9`.
0.8.2 passed 156 of the 165 for 0.7.1, and none of the 22 for itself. Now 156 of the 165 pass, and 21 of the 22.

No script showed a regression. Those of 513, 515, 516, 564, 566 and 567 pass for the first time. The scripts of Slurm need the installation's `bin` on the `PATH`, since `job.sh` now calls `spikemux-job`.

| Bug | The script | Why | The same history in `tests/cli` |
| --- | --- | --- | --- |
| 147 | Fails, as on 0.8.2 | [The bug](bugs/147-starved-rank.md) is open. | The expected failure in `test_starved_ranks.py` |
| 504 | Fails | Between its attempts it puts all disks back, which the witness refuses. If it removes the witness too, all 18 attempts pass. | `a_failed_read_in_an_upgrade_splits_no_cluster` |
| 505 | Fails | It expects `resume` to find a copied folder, which now takes `gather`. | New: `a_failed_read_hides_no_gathered_folder` |
| 519 | Cannot test, mostly | It needs the third rank to copy the model, and gives that a start of 1 s. In the two failed tries that we watched, another rank came first, probably because of the load. It passed at `e3aa33a9`, and at `361b5afd` in a copy that also printed the job's log. | `test_lost_locks.py` |
| 540 | Fails | It expects `branch --model` to merge the origin's `--set`. The branch now asks. | New: `a_lesion_in_a_file_undoes_no_factor_of_an_option` |
| 628 | Fails | Likewise. | New: `a_file_drops_no_section_that_an_option_has_added` |
| 618 | Fails | It expects the run to probe a quota. With `--disk-budget` it passes. | `a_quota_that_is_not_told_stops_a_run_until_it_is_given_as_the_budget` |
| 565 | Cannot test, as on 0.8.2 | Its set-up replaces two disks of three, which is refused. With `--accept-lost-steps` there, it passes. | `a_replaced_machine_takes_no_saved_step_back` |
| 575 | Cannot test, as on 0.8.2 | Its `stream` is refused. | `a_stream_that_cannot_keep_a_populations_values_is_refused`, `a_population_that_draws_by_name_keeps_its_values_when_earlier_ones_are_removed` |
| 1297 | Cannot test | It imports helpers of our tests that have moved. | `a_job_goes_on_without_its_first_node_if_that_lacks_the_mount` |

The test of 505 had been deleted with the old intake, and nothing failed the reads of `gather` in its place. The new test fails if `take_in` ignores a failed read.

The script of 530 once ran out of time under load, and then passed twice. Its trials took 0.23 and 0.28 s each, against 0.20 and 0.25 s in 0.8.2.

## Runs of earlier releases

0.2.1, 0.3.0, 0.4.0, 0.5.1, 0.6.0, 0.7.0, 0.8.2 and 0.9.0 each ran a static and a learning network of 1,000 neurons, on one process and on three. From 0.4.0 on, they also kept the run of a learning script.
Today's program exported the same spikes, weights and samples as the release itself. It then continued each run on two processes, and branched from those of model files.
The results equalled an undisturbed run of that release. The learning runs up to 0.4.0 needed `--accept-earlier-results`, as the manual says.

For 0.8.2 and 0.9.0, the results also equalled an undisturbed run of today's program. Those had `stdp_synapse` and `tsodyks2_synapse` too, and 0.9.0 a triplet, a nearest-neighbour, a dopamine and a NESTML rule.
Their runs were also killed, on one machine and on three with a folder each, and went on from the saved step to the same results.

0.2.1, 0.5.1 and 0.6.0 were compiled without optimisation, to save time. 0.5.0, 0.7.1, 0.8.0 and 0.8.1 were not run; `tests/data` has folders that they wrote.

A script that is started again cannot go on with an earlier release's kept run. The changelog did not say so.

## The time of CI

`.ci/run` passed on a fresh clone of `8c94425d` in 1,339 s on 32 cores, with warm caches: 184 s of building and linting, 405 s for the optimised and Python tests, and 392 and 357 s under the two sanitizers.
So the 15 minutes that were wanted are missed, and a forecast of 860 s was wrong. The sanitized tests keep 23 of the 32 cores busy. With partly cold caches, building took 767 s.

## NEST's examples

Of the 97 programs of NEST 3.11, 51 end with status 0, and 39 are refused by name. Six need `seaborn` or `IPython`, which were not installed, and one was not tried since it downloads data.
Those seven use e-prop or `stdp_pl_synapse_hom_ax_delay`, which spikemux lacks.

With its default seed, `sudoku_solver` finds a solution in NEST and none here. That is chance. With six other seeds, neither found one in 3 s.
They had 11,532 to 11,588 spikes in 100 ms here, and 11,519 to 11,586 in NEST. From 1 s on, 70 to 86% of the constraints were met here, and 60 to 86% in NEST.

## Installing, and the manual

The check of the installation ran only a static model. It now runs a learning one, and a script with a NESTML neuron, a NESTML rule and `hh_psc_alpha`.

`scripts/demo` passed on a fresh clone. The `spikemux` commands of the README, the tutorial and the page on NESTML ran as they stand. The tutorial's job ran under Slurm with MPI, with two nodes and 5,000 neurons.
Its plain `pip install .` was not tried to the end, since this machine cannot fetch the build's requirements from PyPI. The page on NESTML did not say that a script must pair a rule with a neuron.
