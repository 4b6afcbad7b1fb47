# Bug 2830: a saved model ran the old text of a namesake

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** A run's model was loaded in Python, got the file `v2/cell.nestml`, and was saved in `v2`. It ran the text of the first `cell.nestml`, also in 0.10.0.

**Cause.** Saving made the name relative. It then equalled `text_of` again.

**Fix.** Saving leaves out the outdated text.

**Test.** `test_a_saved_model_drops_the_text_of_a_namesake`.
