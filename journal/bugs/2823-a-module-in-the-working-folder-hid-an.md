# Bug 2823: a module in the working folder hid an installed one

**Found by.** A model that tested 0.10.0 and had not written it, as a lead.

**How it showed.** `nest.Install` took an old module from the working folder.

**Cause.** An empty search path gave an empty entry, which named that folder before the default one.

**Fix.** The working folder comes last.

**Test.** `test_a_module_in_the_working_folder_hides_no_installed_one`.
