# Bug 782: a shorter list is a way round the new secret

**Found** before 0.8.0 by a model that had not written the code, and tested the guards against evicted and replaced machines.

**How it showed.** A run moved from five machines to two, and grew again with new ones. Later the three that were left out were resumed with the first, which had lost its disk. They went on from step 16,200 with 1,224,240 saved.

**Cause.** Only a command that took in a folder was checked. One that left out a majority left behind enough disks to pass that check among themselves.

**Fix.** Such a command needs a new secret too, unless it keeps only one disk, which needs one as soon as it takes in another. Storing the debt until the next newcomer was rejected: one lost disk of three would then need a person.
Once a run has needed a new secret, `barred_secrets` in `run.json` keeps the earlier ones out. Before, the next `resume` could go back to one.

**Cost.** A new secret for a list that keeps several disks, but fewer than half.

**Test.** `a_list_that_leaves_out_most_disks_needs_a_new_secret` and `the_old_secret_stays_refused_once_a_new_one_was_needed` in `tests/cli/witness/test_replaced_machines.py`.
