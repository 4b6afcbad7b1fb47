# Bug 85: a refused value was accepted if it was a `Parameter`

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `std_mod = nest.random.uniform(...)` ran without the modulation.

**Cause.** A `Parameter`'s `==` gives a `Parameter`, which is true.

**Fix.** Only a number can equal a default. The flags of a `conn_spec` and the kernel's attributes refuse a `Parameter`
too. Its truth value stays, since NEST's has one.

**Test.** `tests/python/test_nest_interface.py`: `test_what_it_cannot_do_is_refused_by_name`.
