# Bug 492: code that takes a run's model for granted, in a run that a script changes

**Found by.** A model that read where scripts meet branches and blocks. Release 0.7.0 has all three faults.

A script's run has a model for each step. Three places had been written for runs that have only one.

| Place | What it assumed | How it showed | The rule now |
| --- | --- | --- | --- |
| `branch` | That the model at the end of the record is that of the checkpoint | With `--from-step`, or after a stop while a lost checkpoint was recomputed, the branch had the parameters and lesions of another step, and said "with the same model". | It reads the log up to the very step that it starts from. |
| The check of an origin | That two runs with one digest have one state at one step | A script's digest is of its first model alone. A branch that had lost its files loaded the state of whichever trial lay in its origin's place. | The branch stores `origins_log`, the log's checksum after the last change before its step. |
| The choice of blocks | That it never changes within a run | Weights that stay doubles rule blocks out. So a lesion could move neurons between processes in the middle of an epoch, and the run ended with `unordered_map::at`. | The first model's choice holds for the whole run. |

**Other ways.** Mixing the log into the digest of each checkpoint would tell origins apart inside the library, but a run's files would then no longer share one digest, and the stored ones would need a conversion.
The origin's id alone would refuse an origin that the same script has made again. Branches of 0.7.0 lack the checksum, and go by that id.

**What stays.** A machine whose disk is behind the script's latest changes makes another branch than the others, and is refused until it is given `--from-step`.

**Tests.** `tests/python/test_nest_branches.py`, and `test_weights_for_which_blocks_do_not_pay_move_no_neuron` in `test_nest_lesions.py`.
