# Bug 86: `Ca` was read as if no spike had changed it

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** It was 0 where NEST has 0.06.

**Cause.** It counted as a value that nothing depends on, and was given back as set.

**Fix.** After a `Simulate` it is refused by name, like `t_spike`, and is not among a node's keys. The manual never
offered it.

**Test.** `tests/python/test_nest_interface.py`: `test_what_it_cannot_do_is_refused_by_name`.
