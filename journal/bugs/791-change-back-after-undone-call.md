# Bug 791: putting a value back after an undone Simulate raised an error

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** With `--out`, a script raised `I_e`, Ctrl-C ended its `Simulate`, and it put `I_e` back. That and each later `Simulate` raised `FileNotFoundError`, and the only kept run had the raised value.

**Cause.** The unsent changes were still written to the dismissed program's folder, which was gone. And an empty edit started no new run.

**Fix.** Dismissing a program forgets its folder. A change starts a new run also if it only takes back what the dismissed run had.

**Test.** `tests/python/test_nest_parting.py`: `a_value_can_be_put_back_after_an_undone_simulate`.
