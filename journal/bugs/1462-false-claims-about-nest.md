# Bug 1462: three false claims about NEST

**Found** before 0.9.0 by a model that tested the new learning rules against NEST 3.11.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `set(clear=True)` of a neuron said that NEST lacks the key. | NEST takes it but does not report it, so our tables lacked it. | It is refused as unsupported. |
| `from_nest` refused a copy named `gap_junction_hpc`, which 0.8.2 took. | Every synapse model was assumed to have both variants, so the copy passed for one of NEST's models. | `names.py` has exactly NEST's variants. |
| A `tau` of 0 or less raised a `NESTError` for `vogels_sprekeler_synapse`. | The range of the `tau` of `ou_noise_generator` was applied to it. | The program refuses it, as it does such a `tau_plus`. |

**Tests.** The cases with `clear` and `gap_junction_hpc` in `test_nest_calls.py`, `calls.txt` and `test_from_nest.py`, and `test_a_vogels_tau_that_only_nest_takes_is_a_refusal`.
