# Bug 1422: a branch that draws by name ignored a stream

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** A stimulus with `draws` kept its noise if its new `stream` equalled its position, and got other noise from `stream = 0`.

**Cause.** The branch took the position for the default, which by name is 0.

**Fix.** It is told the way of drawing, both to see a new stream and to retire an old one.

**Test.** `ByNameEachStreamButZeroGivesDrawsOtherNoise` in `tests/model/whole_model_test.cpp`.
