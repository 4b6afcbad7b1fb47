# Bug 2612: a Poisson mean above 700 drew nothing

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** The draw was NaN, which `if n > 0` hid.

**Cause.** The inversion starts from exp(−mean), which soon underflows.

**Fix.** Larger means use Hörmann's transformed rejection, in constant time. Smaller ones keep their bits.

**Test.** `Nestml.CountsWithALargeMeanHavePoissonsDistribution`.
