# Bug 2584: an edge file's remark with other units was skipped above the header

**Found** by a model that tested 0.10.0. It is the rest of bug 1481.

**How it showed.** Below `# weight in nA, delay in ms`, the weight 0.5 was read as pA.

**Cause.** Only a line that named all four columns was searched for units.

**Fix.** So is every line that speaks of weights, delays or units. In such a remark only known units count, so `# weights were drawn anew` passes. A run keeps just the rows, so `status` cannot name an affected one.

The first fix knew only the units' symbols, and refused `# Bob's weights` and `# weights after 10 s of learning`. A second tester found both. Units that are spelt out now count, and a time beside weights alone does not.

**Test.** `EdgeGrammar.CountsTheUnitsOfAnyRemarkOnWeightsOrDelays`.
