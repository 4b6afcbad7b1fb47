# Bug 1314: an edge file with blanks and a type column was called ambiguous

**Found** in 0.8.2 by a model that had not written the code, in its check against other systems.

**How it showed.** `source target edge_type_id weight delay` was refused, though every row fitted.

**Cause.** A further column between blanks could be a word of another title, or be empty while each row begins with its name.

**Fix.** A further title is now [known or named by the user](../unused-input.md), so it is a whole one. An empty cell before the last leaves two blanks side by side, so a row without such a pair ends the doubt.

**Test.** `EdgeGrammar.SingleBlanksHideNoEmptyCell`.
