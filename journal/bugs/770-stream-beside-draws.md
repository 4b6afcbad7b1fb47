# Bug 770: a `stream` beside `draws` was accepted and ignored

**Found** as a lead, by reading, of the model that mended [bug 701](701-stream-beside-draws.md). Another model reproduced it.

**How it showed.** `run --set stimulus.0.stream=1000` ran a model whose stimulus has `draws`, which take the place of that stream. So did a projection's. Stored branches that bug 701 had hit went on unasked.

**Fix.** A `stream` above the number of sections asks for new values, so it is refused unless the `draws` have it too. A lower one may be an old position, whose values the `draws` do keep.
To let it overrule the `draws` would have changed the records of stored models. Stored runs and branches with such a stream have the quirk `ignored_streams`, and must be accepted.
A branch that removes several stimuli could leave a kept stream above that number, so it gives the section a low one. An earlier release's branch of that kind is doubted, though it is right.

**Tests.** `tests/cli/models/test_draws.py`: `a_stream_that_draws_would_overrule_is_refused` and `a_branch_may_remove_many_stimuli_before_one_with_draws`.
`tests/python/test_nest_branch_stimuli.py`: `a_stored_branch_with_unasked_noise_goes_on_only_when_accepted`, on branches of 0.7.1 that bugs 701 and 702 have hit.
