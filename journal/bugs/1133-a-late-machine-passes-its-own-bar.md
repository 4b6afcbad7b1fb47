# Bug 1133: a machine that joined waiting old machines passed its own bar

**Found** in 0.8.2's tests by a model that had not written the code. It was a rest of [565](565-two-replaced-machines-vouch.md), and 0.8.1 has it too.

**How it showed.** The replaced machines still waited in their first `run` command. The machine that had stayed lost its disk, and was resumed with the old secret, under another path, and with the list spelled otherwise. The run went on from step 1,800, though 7,245 was saved.

**Cause.** The bar was looked up by the meeting in the terms. That is the last one before the command, and a `run` has none.

**Fix.** Each launcher sends the last meeting after which its ranks have started, and a latecomer looks its bars up by that. The terms' meeting counts only until the command has one of its own.

**Cost.** Eight bytes in each message between launchers. That is part of protocol 9.

**Test.** `replaced_machines_that_still_wait_take_no_step_back` in `tests/cli/test_barred_secrets.py`.
