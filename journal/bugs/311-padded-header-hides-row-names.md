# Bug 311: a header that ends in a separator made up for row names

**Found by** a model that tested the fixes of bugs 35 and 263. Release 0.5.0 had it too.

**How it showed.** Below `source,target,weight,delay,`, the row `1,3,4,5,2` connected 1 to 3, with status 0.

**Cause.** The empty title counted as a column, and raised no doubt.

**Fix.** Values under the first of the padding's titles raise the doubt of bug 35, and the rows decide. Two reported files with a repeated row number and an invalid
delay are what remains of that bug.

**Test.** `EdgeMeaningTest.APaddedHeaderHidesNoRowNames`, which also holds the files to the rows that 0.5.0 read.
