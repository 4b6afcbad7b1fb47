# Bug 182: the same as bug 181

A model that tested the core of 0.4.0 found it within minutes of the other. [Bug 181](181-quadratic-replay-of-ties.md) has the cause, the fix and the test.
