# Bug 2820: a lone carriage return did not end a comment

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** The statement behind it was dropped in silence, and a file with only such line ends had no model.

**Cause.** Only a newline ended a line.

**Fix.** A file's lone carriage returns become newlines as it is read. A comment that holds another kind of line break before more text is refused, since editors differ on those.

**Test.** `test_a_carriage_return_ends_a_line_and_its_comment`, `Nestml.WhatIsNotSupportedIsRefusedByNameAndPlace`.
