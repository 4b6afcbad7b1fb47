# Bug 164: a noncharacter in a name spoilt a plot

**Found by.** Suspected by a model that tested 0.4.0 independently, and reproduced by the model that mended it.

**How it showed.** With U+FFFF in a population's name, the SVG file was not well-formed.

**Cause.** XML and cairo refuse such code points, which a model file may hold.

**Fix.** A plot shows U+FFFD in their place.

**Test.** `tests/cli/models/test_unusual_names.py`.
