# Bug 2678: each link in a chain of old branches doubled the time of every command

**Found** by a model that tested the operator's tools of 0.10.0.

**How it showed.** `status` of a chain that 0.8.2 had made took 1.2 s after 12 links, and did not end after 24.

**Cause.** Each release's checks judged the origin for themselves, and that judges its whole chain.

**Fix.** `add_mistakes` judges the origin once, and gives it to all checks.

**Test.** `tests/cli/releases/test_chains_of_origins.py` counts how often an origin's model is opened.
