# Bug 1306: SONATA's `model_template` and `nsyns` were ignored

**Found** in 0.8.2 by a model that had not written the code, in its check against other systems.

**How it showed.** Rows that said `stdp_synapse` became static. With an `nsyns` of 6, the weight was a sixth of BMTK's.

**Cause.** A column was ignored unless a list had its title. BMTK's `pointnet/sonata_adaptors.py` takes the synapse model from the first, multiplies the weight by the second, and also reads `dynamics_params`.

**Fix.** [One rule](../unused-input.md): a column is used, checked, known to be harmless, named in `ignore_columns`, or refused. These two are checked.

**Test.** `EdgeGrammar.ChecksSonatasColumns` and `AnUnknownColumnIsRefusedUnlessItIsEmptyOrIgnoredByName`, and `JudgedEdges` for stored runs.
