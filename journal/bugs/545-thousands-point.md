# Bug 545: a thousands point is read as a decimal point

**Found by.** A model that had not written the code, testing model files of 0.7.1.

**How it showed.** A German spreadsheet's `1;2;1.500;1` gave a weight of 1.5.

**Cause.** Only commas were asked whether they may group thousands.

**Fix.** `DecimalMarks` asks both marks. To doubt every file whose points all have three digits behind them would refuse the plain `1,2,87.808,1`. So a point is doubted only between semicolons or tabs, or if a weight is padded with zeros while another has no point. A point in a delay settles it. The check ends at the first clear decimal point. Stored runs have only the rows, so nothing shows which were misread.

**Test.** `EdgeGrammar.RefusesPointsThatMayGroupThousands`.
