# Bug 735: `resume` and `branch` ignored `audit=False`

**Found** before 0.8.0 was released, by a model that had not written the code, in its test of the fixes to models and scripts.

**How it showed.** A run that had begun with an audit went on with it, although the call said `audit=False`. That cost only time.

**Cause.** The package left out a flag that is `False`, so the stored option stayed. The program had no way to turn it off, and passed over `--audit=off`.

**Fix.** The program heeds `--audit=off`, and the package sends that. The report then has no digest, since it would not cover the whole run. No other flag is stored.

**Test.** `tests/python/test_commands.py`: `false_turns_off_the_audit_of_an_earlier_run`.
