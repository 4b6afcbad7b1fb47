# Bug 572: two multimeters got one key, and one lost its samples

**Found** in 0.7.1 by a model that had not written the code, in its test of the causes behind other finds.

**How it showed.** With a multimeter for each of 33,359 neurons, the last had no samples.

**Cause.** A sample names its recorder by 32 bits of a hash of the name. The names came from a counter, and an edit compares only its own new
recorders.

**Fix.** The package asks the program for the keys of new sections, and lengthens a name until its key is free. That starts the program once in each
`Simulate` that adds multimeters, from the second section on. Numbering the keys would have been simpler, but would have changed the samples' bytes in
every kept run.

**Test.** `tests/python/test_nest_meter_names.py`, with two names that collide.
