# Bug 528: the dicts of `GetStatus` dropped NEST's keys without a refusal

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** `GetStatus(node)[0].get("t_spike", -1)` gave -1, and `"t_spike" in node.get()` was false.

**Cause.** `GetStatus` made plain dicts, and `Status` guarded only `[]` and `get`.

**Fix.** Each row is a `Status`. It also refuses through `in`, `keys()` and `setdefault`, and its copies and unions keep the guard.
`local_spike_counter` is now simply in the kernel's dict. Every key that NEST 3.11 lists for our models, their defaults and the kernel was then either
given or refused.

That left `dict(status)`, loops, JSON and pandas without those keys. Now a whole status has each key that it has in NEST 3.11. A value that spikemux lacks is the text
`unsupported`, of a class that refuses by name to be compared with a number, computed with, or set where it would act. A stand-in that refuses every use would break scripts
that print or store a whole status. A loop gets such keys as a subclass of `str`, so that it can look them up, while a script's own question for the key is still refused at once.

A pickled or JSON status has the plain text. Writers that take only the exact class `str`, such as `yaml.safe_dump`, do not take a whole status. `pop` with a default
stays silent, since scripts strip the keys that cannot be set with it.

**Test.** `tests/python/test_nest_status.py`: `a_key_that_only_nest_has_is_refused_by_name`, `a_plain_copy_of_a_status_has_nests_key_and_refuses_to_compute_with_it`
and, where NEST is installed, `each_status_has_the_keys_that_it_has_in_nest`.
