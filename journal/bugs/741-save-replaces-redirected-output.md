# Bug 741: `Model.save("/dev/stdout")` replaced the file to which the output was redirected

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts.

**How it showed.** The log held only the model, and lacked all text before and after it.

**Cause.** The name was followed to the file, over which a draft was renamed.

**Fix.** A name that leads to one of the process's descriptors is written through that descriptor.

**Test.** `tests/python/test_protected_files.py`: `a_save_to_a_redirected_stream_keeps_its_other_text`. At first, text that Python had buffered came after the model, so that is now flushed: `a_save_to_standard_output_follows_what_was_printed`.
