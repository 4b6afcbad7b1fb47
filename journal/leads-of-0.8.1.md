# Leads of the tests of 0.8.1

Models that tested 0.8.0 and its fixes saw or read these. [Some have been tried since](leads-of-0.8.2.md).

Of [the earlier leads](leads-of-0.8.0.md), the rack after an eviction is bug 856, the library's copied folder 901, the gain with `--model` 833, long read errors 905, `sum_keys` 910, different verdicts 911, and the disk with five spoilt files 866.
Old synapse types that no longer open were not found among 155 odd values. The others stand.

## Clusters, disks and jobs

- A backup of 0.8.0 has no identity in its mark, so it passes for the original if it is copied back into its folder (bug 566). So do two copies if all `machine-N.json` are lost.
- A run that was copied whole needs a new secret after a crash between its first marks and one lost disk.
- In an unfinished run, a refilled disk lacks the older checkpoint until the next save (864). The library's `StepPassed` goes by the latest epoch's mark in merged folders (861).
- A host that is listed under two names holds both copies. A gathered folder without read permission may be skipped in silence. Machines that once held the record keep its old segments.
- The check of a model's files counts as one disk call, so large edge files could look like a hung disk.
- The library's `find_origin` does not look for failed reads. The error of 885 names the wrong step if the host now ends earlier.
- `job.sh` calls `status` without a time limit, and tells a branch from a run by the origin on its own node. A peer's `ended failed` before srun's word of a killed task spares that task's node.
- A job that was suspended while `srun` started once ignored a SIGTERM for 30 s.

## Scripts, models and old runs

- A branch of 0.8.0 is not doubted if the wrong origin is gone, or cannot be judged even with its spares. Nor is one that 871 or 874 has touched.
- Which of two similar stimuli keeps the noise goes by similarity, and only swaps of two are checked for a `--set`.
- `Connect`, sets of connections and changes that cancel each other count towards a killed script's 100 changes.
- A disk that opens files, but fails reads or writes for over 10 s, ends a script.
- The trial of `from_nest` ran only with NEST 3.11 without MPI. If it fails elsewhere, all learning delays above `min_delay` are refused. It also refused a network after `Prepare()`.
- `GetStatus(connections, key)` gives a tuple for NEST's list. Empty `senders` are integers, and floats in NEST.
- On a non-blocking pipe that is already full, `compare`, `verify`, `models` and the JSON of `status` and `plan` fail. `--restart` refuses a position that `--set` takes.
