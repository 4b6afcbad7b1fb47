# Bug 634: `plan` leaves out the memory of the model's own arrays and sections

**Found by.** A model that had not written the code, testing the commands that give results.

**How it showed.** With 5,000 given trains of 200 spikes, a process was planned at 14 MB and took 112. With 500,000 positions as arrays it was 51 and 149 MB, and with 32,258 projections 30 and 214.

**Cause.** The sum in `src/simulator/engine/plan/plan.cpp` had no term for the parsed file or the `Model`, which every process holds. The parsed file is freed, but its small blocks stay in the heap. The checks that a run fits use the same sum.

**Fix.** The reader counts the file's nodes and keys by their sizes, and `plan` adds that, and a measured 3 kB for each section. With 2 kB, the three models were planned at 118, 183 and 196 MB, and took 121, 182 and 216;
a model of 10,000 small projections took 29% more than planned, so the figure was raised. Processes of one launcher share these pages, which the sum leaves out to be safe.

**Test.** `test_a_long_model_file_takes_what_is_planned` in `tests/cli/planning/test_memory.py`.
