# Bug 70: `add_edges` dropped Brian 2's units

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** Weights of 87.5 pA ran as 8.75e-11 pA.

**Cause.** Only the attributes of Neo's and pint's quantities were known.

**Fix.** Brian's `dim`, Astropy's `unit` and NumPy's time types are refused too, in every argument. Brian's
dimensionless arrays, such as indices, stay accepted. This was tested on stand-ins with those attributes, not on Brian
or Astropy themselves.

**Test.** `tests/python/test_model_values.py`: `test_no_unit_is_dropped`.
