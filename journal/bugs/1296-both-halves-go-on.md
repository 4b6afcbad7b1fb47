# Bug 1296: both halves of a list go on with their printed commands

**Found** in 0.8.2 by a model that had not written the code, and tested the promises.

**How it showed.** Two racks were cut apart, and each printed a command without the other. One saved step 20,000, and the other then went on from 5,000.

**Cause.** Half of the list may go on without a new secret, so that a lost rack needs none. The only guard was the remark "if the run has not gone further there".

**Fix.** [The witness](../witness.md) lets the first half go on, and refuses the second, with the number of steps that it would give up.
Without a witness, both are refused until the user adds `--accept-missing-disks`. The printed line names that flag, but the command in it lacks it. With the flag in both commands, pasting them would lose the same steps again.

**Test.** `the_printed_commands_of_two_halves_take_no_step_back` in `tests/cli/witness/test_witness.py`, with a witness and without.
