# Bug 2592: a written model kept only a `weight_recorder`'s last window

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** A script moved the recorder's `origin` for each of three trials. Its written model recorded events at 4 times, and NEST at 12.

**Cause.** That of [2571](2571-a-replaced-weight-recorder-could-not-be-read.md). The writer merges stages that differ only in their recorders, and so kept the last description.

**Fix.** That of 2571. A live run and a written model share the sections.

**Test.** That of 2571, which also compares the kept run with the written model's.
