# Bug 1215: `yaml.safe_dump` and `dataclasses.asdict` fail on a status

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too.

**How it shows.** Both raise an error for the result of `neuron.get()`. NEST's is a plain dict.

**Cause.** A status is a subclass of `dict`, so that it can refuse the keys that only NEST has (bug 528). `asdict` calls the type with one argument, and PyYAML looks up the exact type.

**Fix.** Called with one argument, the type gives a plain dict, which mends `asdict`. The first status registers its type with PyYAML, if that is installed. A plain dict would bring the silent half of bug 528 back.

**Test.** `a_status_has_the_values_of_its_time_however_it_is_read` in `tests/python/test_nest_status.py`, and `a_status_can_be_saved_as_yaml`.
