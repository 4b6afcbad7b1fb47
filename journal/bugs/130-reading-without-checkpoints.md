# Bug 130: with `--checkpoint-every never`, reading or changing made the next `Simulate` fail

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `the run ended without a checkpoint`.

**Cause.** A branch needs one, and the option was passed on as it was.

**Fix.** Once a script needs a checkpoint, its run is repeated with one at the end, and later runs save their ends. A
script that needs none still writes none.

**Test.** `tests/python/test_lookahead.py`: `test_without_checkpoints_a_script_may_still_read_and_change`.
