# Bug 2780: another user's folder chooses the machines to call, and the secret

**Found** by a model that read the code for more cases of [bug 2618](2618-a-stored-address-gets-the-password.md).

**How it showed.** `branch` without `--hosts` took the list and the secret's path from the origin's `machine-N.json`, whoever owned that. It then listened on the network, called those machines, and would have given them the branch's model.

**Cause.** `recall_host_options` did not ask whose file it read.

**Fix.** Another user's file gives neither. The command asks for the three options, or for `--hosts localhost`. A copy that the user has made is the user's own file, and is believed, but the machines that it names cannot direct a password.
A reader also gives up on records of a witness that point to each other. That part was found by reading, and has no test.

**Test.** `another_users_folder_names_no_machines_and_no_secret` in `tests/cli/witness/test_foreign_folders.py`.
