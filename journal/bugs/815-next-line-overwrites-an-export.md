# Bug 815: the shell's next line overwrites an export to /dev/stdout

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** In a loop whose output went to one file, each heading overwrote the start of the export before it. A SONATA export emptied a file that the shell appended to.

**Cause.** Opening `/dev/stdout` gives a new position in the file, so the caller's did not move. HDF5 empties the file that it opens.

**Fix.** An export to one of the process's own descriptors writes through a duplicate of it. A SONATA file cannot follow other content, so that is refused.

**Tests.** `test_what_the_caller_writes_next_follows_an_export_to_its_descriptor` and `test_a_sonata_export_does_not_empty_a_descriptors_file`.
