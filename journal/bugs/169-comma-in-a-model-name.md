# Bug 169: with a comma in a copied model's name, `V_m` could not be set after `Simulate`

**Found by.** A model that tested the clients of 0.4.0 independently.

**How it showed.** `--restart population.L4: name an initial value`.

**Cause.** The population was named after the model, and `--restart` splits at commas.

**Fix.** A population's name has `_` for all but letters, digits and `-`.

**Test.** `tests/python/test_nest_interface.py`: `test_the_state_of_thousands_of_creates_is_set_again`.
