# Bug 1: copies of an unused `tsodyks2_synapse` type delivered wrong weights

**Found by** the model that tested the engine of 0.4.0.

**How it showed.** With a template type that no projection used, and two copies of it from one source, the synapses began with u = x = 0, and
again after every resume. The record was wrong, on default options and with status 0.

**Cause.** Equal types share rows, filed under the first of them. `SourceTraces` visited the rows of the types that projections name, and so never
reached those filed under the template.

**Fix.** It visits the row types of those types, each once. No other place takes a model's type for a row type: `list_by_type`, the stores and the
deliverers already went through `RowTypes::of`.

A stored run that 0.4.0 simulated this way is refused by name for `resume` and `branch` (`launch/folder/past_flaws.cpp`), and can still be read. For that,
`run.json` now says which releases have worked on a run. An older `run.json` does not, so the folder's files tell: only 0.4.0 stored `given.toml`,
and only it wrote marks of version 3. So a run of 0.3.0, which is right, goes on unless 0.4.0 has resumed it.

**Cost.** `run.json` has format 3, which 0.4.0 refuses. Two kinds of right run are refused too, since their folders cannot prove it: one that always
had `--compression off`, and a branch of a branch whose types differ only in their parameters.

**Tests.** `tests/cli/models/test_synapse_types.py` draws the list of types; on 0.4.0, 11 of its 40 models fail, one by this bug and ten by bug 2.
`test_earlier_releases.py` has the stored runs.
