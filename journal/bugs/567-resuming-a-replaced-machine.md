# Bug 567: resuming a replaced machine beside a lost disk takes saved steps back

**Open.** **Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it shows.** One of two machines is replaced. Later the other loses its disk, and the old machine is resumed in place of its successor. The run goes on from the old machine's step.

**Cause.** That is [exactly a rightful `resume`](../replaced-machines.md#what-no-rule-can-end) after one lost disk of two.

**What was done.** It is no longer silent: a start that rests on one disk says so. In simulation, leases do not end it, and demanding a new secret does unless the user gives that to the old machine. That demand is not built.

**Test.** `tests/cli/test_replaced_machines.py`: `a_start_says_if_it_rests_on_one_disk`, and the expected failure `resuming_it_takes_no_step_back`. `fault_simulation --strict` shows it in the library.
