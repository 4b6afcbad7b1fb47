# Bug 531: `--write-model` replaced a user's `model-2.toml`

**Found** in 0.7.1 by a model that had not written the code, in its test of the leads that other tests had left.

**How it showed.** A script that changed its neurons between two calls wrote over the user's own file of that name.

**Cause.** The writer never looked whether a further name was taken.

**Fix.** A further file ends with a digest of its name and text. One that exists is replaced only if that digest fits; otherwise the command refuses.
Refusing every such file would break a plain rerun. Taking a free name would leave an outdated `model-2.toml` for the user's stored commands to run.

**Test.** `tests/python/test_protected_files.py`: `a_further_model_replaces_only_an_unchanged_one_of_its_kind`.
