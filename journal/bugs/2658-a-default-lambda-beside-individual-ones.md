# Bug 2658: a default `lambda` was refused beside individual ones

**Found** by a model that tested 0.10.0.

**How it showed.** `SetDefaults` after `Simulate` ended with "The truth value of an array", if a `Connect` had given an array of `lambda`.

**Cause and fix.** The new default was compared with a link's value as if that were a number. It is now compared with each.

**Test.** `tests/python/test_nest_held_collections.py`.
