# Bug 168: `set=` with 10,000 values ended with a plain `OSError`

**Found by.** A model that tested the clients of 0.4.0 independently.

**How it showed.** `Argument list too long`.

**Cause.** That of bug 129.

**Fix.** See there.

**Test.** `tests/python/test_commands.py`: `test_set_takes_an_array_of_any_length`.
