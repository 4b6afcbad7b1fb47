# Bug 433: measuring the machines' speed took five times the planned memory

**Found by.** A model that tested the running cluster of 0.5.1 before its release.

**How it showed.** A long run of a small model on two hosts of 48 workers peaked at 314 MB, where `plan` said 60 MB.

**Cause.** Each worker measured with 4 MB of sums and at least 1 MB of synapses, whatever the model, and no plan counted those.

**Fix.** The stand-in has the size of the worker's synapses, and sums of at most a quarter of that. It is gone before the build. Models of 16 MB a worker or more measure as before.

**Test.** `test_measuring_the_machines_speed_takes_no_more_than_planned` in `tests/cli/planning/test_memory.py`: 5.2 times the plan before, and 0.9 times since.
