# Bug 443: loading and saving through a link changed the real model's edges

**Found by.** A model that tested the fix of bug 426. No release had it.

**How it showed.** After `Model.load(link).save(link)`, the real file named an edge file beside the link, which was missing or had other edges.

**Cause.** `load` reads relative names from the link's folder, as the program does, and `save` now wrote that reading into the real file.

**Fix.** `load` looks beside the real file for what is not beside the link. If both folders have the name with different edges, nothing shows which is meant, and `save` through the link refuses and names both.

**Test.** `test_loading_and_saving_through_a_link_keeps_the_real_models_edges` in `tests/python/test_model_values.py`.
