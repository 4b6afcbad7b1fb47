# Bug 32: a model's sections shared the caller's dicts and arrays

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** A loop that changed one `params` dict or one array between calls gave all sections the last values.

**Cause.** `Model._add` stored its arguments as they came.

**Fix.** Every argument, also of `Model()`, passes `own_copy`, which makes new lists, dicts and NumPy arrays. A unit or
a mask is now refused at the call and not at the save. An array takes its memory twice while the caller keeps it.

**Test.** `tests/python/test_model_values.py`: `test_a_section_keeps_the_values_of_its_call`.
