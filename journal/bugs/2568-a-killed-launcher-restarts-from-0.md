# Bug 2568: a killed topmost process, or a full budget, restarted a kept script from step 0

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The script simulated again from step 0 in `run-2`. On two machines, a full `--disk-budget` of 8 MB led to three folders with up to 30 MB.

**Cause.** A retry could go on in place only before the program's first answer.

**Fix.** [No fault opens another folder](../scripts-after-any-fault.md#one-folder-for-each-trial).

**Test.** `tests/python/test_nest_trials.py`: `a_killed_program_goes_on_from_its_saved_step` and `a_full_disk_of_another_machine_costs_no_saved_step`.
