# Bug 658: one of NumPy's print options changed weights and spikes

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** With `legacy="1.13"`, listed weights of 1/3 lost digits, and missed a threshold.

**Cause.** Edge files were written with `astype(str)`, which follows that option.

**Fix.** `digits_of` switches it off for that conversion. Edge files, float32 values and options all pass it.

**Test.** `tests/python/test_model_values.py`: `numpys_print_options_change_no_digit`.
