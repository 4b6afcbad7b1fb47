# Bug 469: a save through one link tied a shared model to that folder's edges

**Found by.** A model that tested the fix of bug 443. The fix of bug 426 caused it, and no release had it.

**How it showed.** Two folders linked to one model, each with its own `e.csv`. After a load and a save through the first link, the second simulated the first one's network.

**Cause.** A save through a link always wrote whole paths.

**Fix.** A relative name that the file already has is kept if, beside the link, it names these very edges.

**Test.** `test_a_save_through_one_link_leaves_another_its_own_edges` in `tests/python/test_model_values.py`.
