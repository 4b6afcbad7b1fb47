# Bug 634: `plan` leaves out the memory of the model's own arrays and sections (open)

**Found by.** A model that had not written the code, testing the commands that give results.

**How it showed.** With 5,000 given trains of 200 spikes, a process was planned at 14 MB and took 112. With 500,000 positions as arrays it was 51 and 149 MB, and with 32,258 projections 30 and 214.

**Cause.** The sum in `src/simulator/engine/plan/plan.cpp` has no term for the parsed file or the `Model`, which every process holds. That the parsed file takes most of it is inferred, not measured. The checks that a run fits use the same sum.

**Why it is open.** No fix was tried. The term needs measurements of what is held, and of whether its peak meets the engine's.

**Test.** `test_a_model_with_long_arrays_takes_no_more_than_planned` in `tests/cli/test_memory.py`, an expected failure.
