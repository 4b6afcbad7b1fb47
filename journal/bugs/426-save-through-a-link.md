# Bug 426: a model that was saved through a link had the old edges under its real name

**Found by.** It was a lead of a model that tested the Python package.

**How it showed.** `work/model.toml` was a link to `models/model.toml`. After `model.save("work/model.toml")`, a run of `models/model.toml` had the new model with the earlier one's edges, in silence.

**Cause.** The text went through the link, and the edges beside it. Their relative name then meant another file in the real folder.

**Fix.** The edges go beside the real file. If the link is in another folder, the model names its edge files by whole paths, which mean the same under both names.

**Cost.** Such a model must be saved again after its folder is moved.

**Test.** `test_a_model_that_is_saved_through_a_link_has_its_edges_under_both_names` in `tests/python/test_model_values.py`.
