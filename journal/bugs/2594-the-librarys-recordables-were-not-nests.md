# Bug 2594: the library's recordables were not NEST's

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** A multimeter that took `neuron.recordables` got other columns than in NEST.

**Cause.** The list was that of the text's variables, with its helpers such as `waiting`.

**Fix.** Scripts get NEST 3.11's lists. Two of their names have no variable here, `I` of `glif_cond` and `t_ref_remaining` of `iaf_cond_beta`, and recording them is refused by name as before.

**Test.** `test_the_librarys_recordables_are_nests`.
