# Bug 1300: a kept run had other ids than its script

**Found** in 0.8.2 by a model that had not written the code, in its test of the promises.

**How it showed.** A script created two devices and then five neurons. Its neuron 5 was exported as 3, and `spikes --neurons 5` gave nothing, with status 0.

**Cause.** NEST gives ids to devices too. Only `--write-model` gave its populations a `first_id`, and a live run numbered its neurons without gaps.

**Fix.** A script's populations always have their `first_id`, and the ids in its first model, its edge files and its edits are mapped as they are written, also those of a gain's `set`.
The binary messages count neurons from 0, and are unchanged. All readers take ids from the stored model, so a stored run keeps those that it has.

**Test.** `tests/python/test_ids.py`: `a_kept_run_and_its_branch_have_the_ids_of_the_script`.
