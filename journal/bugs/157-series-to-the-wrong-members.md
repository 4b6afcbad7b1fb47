# Bug 157: a pandas Series of values went to the wrong connections and nodes

**Found by.** A model that tested the clients of 0.4.0 independently.

**How it showed.** Writing a DataFrame's weights back transposed a listed `Connect`.

**Cause.** Only lists, tuples, ranges and arrays counted as one value for each member. Anything else went whole to each
`Connect` or `Create`.

**Fix.** Any other container becomes an array or a list first.

**Test.** `tests/python/test_nest_interface.py`: `test_any_container_gives_each_member_the_value_at_its_position`.
