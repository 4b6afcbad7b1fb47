# Bug 1299: `add_edges` made 100 edges of 10

**Found** in 0.8.2 by a model that had not written the code, in its check of the promises.

**How it showed.** Weights of the shape (10, 1), as from `table[["weight"]]`, beside flat ids gave each pair every weight.

**Cause.** The four arguments were broadcast against each other.

**Fix.** Each is a single value, or all have one shape. No other call of the package pairs arrays by broadcasting: a model's other lists go to the program as they are, and `Connect` and `set` check shapes as NEST does.
A stored run has only the rows, so nothing shows the mistake.

**Test.** `tests/python/test_model_values.py`: `edges_of_unlike_shapes_are_refused`.
