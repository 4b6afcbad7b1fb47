# Bug 666: a successor that is cut off before it joins goes on alone from step 0

**Found** before 0.8.0 by a model that had not written the code, and tested the new guards against evicted and replaced machines.

**How it shows.** One machine of three loses its disk, is resumed, fetches the model, and is cut off before it has a mark. The others evict it and go on. The shorter list that it prints simulates from step 0 beside them.

**Cause.** `standing_of` takes a folder without a mark for one of a run in which nobody could vote yet. A successor's folder looks the same, since nothing stores that the run had begun.

**Fix.** A folder that is behind when it takes the terms stores the epoch that it has `missed`. A list in which no folder has reached that epoch needs `--accept-lost-steps`. That holds without `--evict-after` too, where the bug also showed.

**Cost.** One key in `machine-N.json`.

**Test.** `tests/cli/witness/test_rivals.py`: `a_successor_that_has_not_joined_does_not_go_on_alone`.
