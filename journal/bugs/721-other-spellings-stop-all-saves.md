# Bug 721: other spellings of the hosts stopped all saves

**Found** by a model that had not written the code, testing jobs. No release had it.

**How it showed.** A host had two entries, which one command spelled alike and another did not. The run simulated, but completed no checkpoint.

**Cause.** Each process judged from its own list which entries are on one host. So they disagreed on who sends copies to whom.

**Fix.** They agree on that in each epoch. Two entries are on one host if any list says so. This costs a start on several disks one collective, whose messages are empty unless a host has several entries.

**Test.** `test_all_agree_on_the_places_of_copies_however_they_spell_the_hosts`.
