# Baseline

The main job first ran from start to finish, with a record that `compare` could read, at commit
`4797abc921e58b9c57f3b0a5eebb3ceda393122e`. Every later claim of speed is measured against it.
