# Bug 2613: an old copy of a model replaced it in a script

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** Of two files with one model's name, the one that sorted last ran.

**Cause.** A dictionary was overwritten. Hidden folders were searched too.

**Fix.** Two models of one name are refused, and hidden folders are skipped, as in NESTML.

**Test.** `test_two_models_of_one_name_are_refused_unless_one_is_hidden`.
