# Bug 549: an oversized mask misses neurons inside it

**Found by.** A model that had not written the code, testing model files of 0.7.1.

**How it showed.** On a ring of 100 by 1, a circle of radius 10.5 reached only 5 neurons far. A radius of 10 on a sheet of extent 1 connected nobody.

**Cause.** As in NEST, the mask is laid around two images of the seeker along an axis, from its box's lower corner. A round or turned mask does not fill that corner.

**Fix.** Every neuron is already a candidate of one of those images. If none of them holds it, its first candidate is now also tested against the further images. For a disc or an unturned ellipse only the nearest can matter; a doughnut or a turned mask tries them all, and is refused above 10,000. Making more images in the search itself would have connected a pair hundreds of times, and changed the draws of masks that miss nobody. Scripts keep NEST's connections. Stored runs keep the old meaning as a [quirk](../quirks.md).

**Test.** `Space.AnOversizedMaskMissesNoNeuron` and `Space.AMaskReachesAsFarOnANarrowRing`. `Space.MakesTheConnectionsOfNest` now reads its cases as a script's.
