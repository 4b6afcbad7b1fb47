# Bug 915: a label beside a list was another one than in NEST

**Found** in 0.8.0 by the model that fixed [bug 736](736-odd-calls-raise-another-class.md), as it read how PyNEST sets values.

**How it showed.** `Create("spike_recorder", 2, {"label": "ab", "start": [1.0, 2.0]})` gave both recorders the label `ab`. NEST 3.11 gives them `a` and `b`, and labels name files.

**Cause.** Once a dict has a list of numbers, PyNEST indexes each of its values that can be iterated, also a text.

**Fix.** The label is dealt out as in NEST. A refusal would also stop the scripts that never use their labels.

**Test.** That call in `tests/data/pynest/calls.txt`, and one with too short a label in `errors.txt`.
