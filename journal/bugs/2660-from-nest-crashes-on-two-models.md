# Bug 2660: `from_nest` crashed on `iaf_cond_exp_sfa_rr` and on a `volume_transmitter`

**Found** by a model that tested 0.10.0.

**Cause.** `q_sfa` and `tau_sfa` are lists in the `gif` models, so they were taken for lists in all. A transmitter was asked about together with a neighbouring generator, and NEST takes only neurons or only devices.

**Fix.** A value is a list if NEST gives one. A node counts as a device by its role.

**Test.** `tests/python/test_nest_import_parts.py`.
