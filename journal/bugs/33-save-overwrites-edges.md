# Bug 33: `Model.save` overwrote another model's edges

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** `net_g4.25` and `net_g4.5` both wrote `net_g4_edges_0.csv`. A save that raised had already replaced
the earlier model's edges.

**Cause.** Edge files were named by the model file's stem, and written in place before the model file.

**Fix.** Naming them by the whole name would not be enough: a model that was loaded and saved elsewhere, or a renamed
model file, names the same edge file. So an edge file is never overwritten. It takes the first name that is free or has
equal content, and the model file is then replaced in one step. `--write-model` writes its edges the same way. The cost:
saving other edges under one name again and again leaves the earlier edge files, for the user to remove.

**Test.** `tests/python/test_model_values.py`: the four tests of saves.
