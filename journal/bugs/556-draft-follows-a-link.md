# Bug 556: `--output` writes through a link under its draft's name

**Found by.** A model that had not written the code, testing the library and the handling of files of 0.7.1.

**How it showed.** Another user's link made `spikes --output` overwrite a private `run.json`.

**Cause.** The draft was named by the process id, and opened without `O_EXCL`.

**Fix.** It has a random name, is created exclusively and with its mode, and is written only through its descriptor.

**Test.** `test_an_export_writes_through_no_link_that_lies_in_wait_for_its_draft` in `tests/cli/results/test_whole_exports.py`.
