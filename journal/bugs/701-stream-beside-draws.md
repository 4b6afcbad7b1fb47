# Bug 701: a new `stream` gave a kept run's branches the same noise

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** Branches with `stream` 1001 and 1002 printed that change, and had equal records.

**Cause.** A script gives each random stimulus `draws`, whose stream takes the place of the section's own.

**Fix.** A stream that a branch changes also becomes that of the stimulus's `draws`, and the branch's model stores both. It is refused if other `draws` have it.
A refusal of the key would have left the manual's recipe broken. To let `stream` overrule `draws` in every model would have changed the records of twins that keep their old positions.
So a new `run` of a written model still needs `draws.stream`. The streams of sections that the script has ended and dropped are not compared.
A stored branch with such a change [must be accepted](770-stream-beside-draws.md).

**Test.** `tests/python/test_nest_branch_stimuli.py`: `another_stream_gives_a_generator_other_noise` and `the_stream_of_another_generator_is_refused`.
