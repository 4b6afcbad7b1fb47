# Bug 637: releases 0.7.0 and 0.7.1 ran together

**Found** in 0.7.1 by a model that had not written the code, and tested the operator's tools.

**How it showed.** Two machines with those releases joined and saved. With some models they failed with a message that did not name the releases.

**Cause.** Only numbers for the protocols were compared, which were raised by hand, and only when the messages changed.

**Fix.** The handshake of every TCP connection carries the release in place of the transport's number, which is gone. That covers launchers, ranks, a script's machines and applications of the library.
The program's MPI ranks compare it in a gather that earlier releases make too, so that a mixed job ends with status 2 instead of hanging. Each message names both releases.

An application of the library that uses MPI still has only `protocol_version`, which rose to 7.

**Test.** `tests/cli/releases/test_mixed_releases.py`.
