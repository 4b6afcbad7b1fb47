# Bug 129: resetting `V_m` of some 3,000 `Create`s crashed

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `OSError: Argument list too long`.

**Cause.** All keys for `--restart` stood in one argument, which holds 128 kB.

**Fix.** The package hands arguments of more than 100 kB to the program on its standard input.

**Test.** `tests/python/test_nest_interface.py`: `test_the_state_of_thousands_of_creates_is_set_again`.
