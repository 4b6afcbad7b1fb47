# Bug 203: a stored run with clipped inhibitory weights could not be resumed

**Found by** a model that tested the fix of bug 63, which caused it. No release had it.

**How it showed.** "was saved for another model, wiring or version", for a right run of 0.4.0.

**Cause.** A draw that is clipped to 0 and scaled by -1 is -0. The fix made that 0 in the wiring, whose digest is in every stored file.

**Fix.** The draws keep their bits, and only the synapse's own weight loses the sign.

**Test.** `clipped` in `test_a_right_run_goes_on_to_the_references_record`.
