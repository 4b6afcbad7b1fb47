# Bug 1133: a machine that joins waiting old machines passes its own bar

**Found** in 0.8.2's tests by a model that had not written the code. It is another case of [565](565-two-replaced-machines-vouch.md), and 0.8.1 has it too. **Open.**

**How it shows.** The replaced machines still wait in their first `run` command. The machine that stayed loses its disk, and is resumed with the old secret, under another path, and with the list spelled otherwise. The run goes on from step 1,800, though 7,245 was saved.

**Cause.** The bar is looked up by the meeting in the terms. That is the last one before the command, and a `run` has none.

**Not tried.** The waiting machines would have to tell a latecomer their present meeting, or its ranks would have to ask for the bar when they meet.

**Test.** The expected failure is `nor_with_one_that_joins_them_while_they_still_wait` in `tests/cli/test_barred_secrets.py`.
