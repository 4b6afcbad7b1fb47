# Bug 1424: an unedited copy could not be branched

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** `run` let a stimulus take as its `stream` the position of one with `draws`, but `branch --model` refused that model.

**Cause.** The branch took the stream of a stimulus with `draws` for one that is in use.

**Fix.** Two stimuli collide only if neither has `draws`. New stimuli still give way to both, so stored branches keep their noise.

**Test.** `AStimulusWithDrawsNeitherHoldsNorTakesAPosition` in `tests/model/whole_model_test.cpp`.
