# Bug 287: a machine that froze in its start took an extension back

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** Host 0 froze while it waited for the others. They went on without it, to a longer duration. At their next resume it woke, led,
and put its own command's duration in place.

**Cause.** The fix of bug 20 told an old command by its terms. One without terms looked like a new command on an old disk.

**Fix.** A history file notes when its epoch began, and a starting launcher tells the others that age. One that has missed the epoch, and whose command
is older than it, exits with 3. Only ages travel, so the machines' clocks need not agree. The cost: a calendar that was set back can dismiss a
machine with an old disk once. A virtual machine that is frozen together with its clock cannot know its age.

**Test.** `tests/cli/evictions/test_evicted_machines.py`: `one_that_froze_in_its_start_imposes_no_old_options`.
