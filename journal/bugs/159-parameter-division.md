# Bug 159: dividing a `Parameter` gave other numbers than NEST

**Found by.** A model that tested the clients of 0.4.0 independently.

**How it showed.** `uniform_int(10) / 10 == 0.3` never held.

**Cause.** It multiplied by the inverse.

**Fix.** It divides.

**Test.** `tests/python/test_nest_interface.py`: `test_a_parameter_is_divided_as_a_number_is`.
