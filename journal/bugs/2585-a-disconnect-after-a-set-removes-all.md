# Bug 2585: `Disconnect` after a `set` removed a whole `Connect`

**Found** by a model that tested 0.10.0.

**How it showed.** A collection of 49 connections was disconnected, and all 100 of its `Connect` went. A parameter that was set after `Simulate` reached all of them too.

**Cause.** Both took a collection for a whole link if it had as many sources and targets. But a `set` in between had turned the rule into a list, whose lengths count connections.

**Fix.** A collection notes whether it is whole when it is made, and nothing compares lengths later. A kept run does not show this mistake.

**Test.** `tests/python/test_nest_held_collections.py`.
