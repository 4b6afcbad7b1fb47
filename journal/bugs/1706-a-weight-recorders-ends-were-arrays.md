# Bug 1706: a `weight_recorder`'s `senders` and `targets` were arrays

**Found by.** A model that tested the learning rules before their release, against NEST 3.11.

**How it showed.** `get` gave arrays of floats, where NEST gives `NodeCollection`s. Ids that were unsorted, repeated or of no node were accepted, and `GetDefaults` had the two keys, which NEST's lacks.

**Cause.** They were treated like any device's list of numbers.

**Fix.** `get` makes `NodeCollection`s, ids that cannot form one raise a `NESTError`, and `GetDefaults` leaves the keys out. `SetDefaults` still takes them, with their one meaning, although NEST raises a `KeyError`.

**Test.** `tests/python/test_nest_dopamine.py`: the two tests of a `weight_recorder`.
