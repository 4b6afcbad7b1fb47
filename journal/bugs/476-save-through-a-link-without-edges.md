# Bug 476: a save through a link without edges beside it tied all other links to the real folder's

**Found by.** A model that tested the fix of bug 469. No release had it.

**How it showed.** A folder that linked to the model and had its own `e.csv` then simulated the real folder's network, with status 0.

**Cause.** The load had taken the edges beside the real file, and the save kept a relative name only for those beside the link.

**Fix.** It also keeps the name of edges beside the real file, if the link's folder has none of that name.

**Test.** `test_a_save_through_a_link_without_edges_leaves_another_its_own` in `tests/python/test_model_values.py`, which failed before.
