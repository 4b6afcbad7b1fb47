# Bug 550: a mask as wide as the extent makes forbidden multapses

**Found by.** A model that had not written the code, testing model files of 0.7.1.

**How it showed.** A circle of radius 0.5 on a wrapped 8 by 8 grid repeated 49 of 1,920 pairs, with `allow_multapses = false`.

**Cause.** Both edges of the mask hold the same neurons, and repeats were looked for by image, as in NEST.

**Fix.** Without multapses, only the first image that holds a neuron counts. That is done only if the mask is oversized, or some neuron does lie on its edge. Scripts keep NEST's connections. Stored runs keep the old meaning as a [quirk](../quirks.md).

**Test.** `Space.AMaskAsWideAsTheExtentMakesNoForbiddenMultapses`.
