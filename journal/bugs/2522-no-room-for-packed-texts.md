# Bug 2522: `plan` had no room for a text with packed values

**Found** by a test that gave runs with individual synapses their planned budget. No release has it.

**How it showed.** A script wrote a model file of 10 MB, with a `tau_plus` for each of 600,000 synapses. With the planned budget of 138 MB, its run was stopped at the second checkpoint. The texts in `model/` took 42 MB.

**Cause.** `plan` took all texts together for half of the parsed tree. That holds for arrays of numbers, but a packed string is as long as its tree, and a run stores it four times.

**Fix.** It also goes by the file's size.

**Test.** `test_the_copies_of_a_text_with_packed_values_are_planned` in `tests/cli/planning/test_memory.py`.
