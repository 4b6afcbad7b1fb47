# Bug 1082: a restore drill on spare machines barred the real run's secret

**Found** in 0.8.2's tests by a model that had not written the code. A fix of [565](565-two-replaced-machines-vouch.md) brought it, so no release has it.

**How it showed.** Backups were tried on spare machines, under the usual path and with the new secret that `resume` asked for. Later a spare took the place of a dead machine of the real run. It refused the run's present secret, and the healthy machines exited after `--timeout`. Nothing was lost.

**Cause.** Only the path told a trial from the run, and it is the same on other machines.

**Fix.** A bar applies only to folders whose newest mark is of a meeting that the barring folder had joined on this machine. A trial has joined none of the real run's; see [what a machine remembers](../replaced-machines.md#what-a-machine-remembers).

**Test.** `nor_does_one_that_was_tried_where_a_spare_later_joins` in `tests/cli/test_barred_secrets.py`.
