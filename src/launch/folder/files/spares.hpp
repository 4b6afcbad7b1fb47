// No checkpoint can be loaded without run.json and the model's files, and on one disk nothing else has them.
// So each has a spare beside it. The user puts it back, since damage cannot be told from an edit.
#pragma once

#include "launch/folder/files/manifest.hpp"
#include "launch/folder/files/take_back.hpp"

namespace spikemux::launch {

/// Even an empty one shows that a run has made the copy of the model.
inline constexpr const char* spare_model_name = "model.toml.spare";

/// Whenever the run's options are settled.
void write_spare_manifest(const Path& folder, const Manifest& manifest, Disk& disk = *make_system_disk());
/// Empty unless that file is an intact run.json.
std::optional<Manifest> spare_manifest(const Path& folder);
bool has_spare_manifest(const Path& folder);

/// Fills `to` with links to the model's copy. An intact spare stands in for any of `files` that is damaged.
void link_model_with_spares(const Path& folder, const std::vector<StoredFile>& files, const Path& to);

/// For a run that has kept no spares yet. Throws InputError if a file of the user's has the name of one.
void refuse_foreign_spares(const Path& folder, const Manifest& manifest);

/// Copies each of the model's `files`, which are intact, unless its spare is. It may take long, so one member
/// does it for all. The run does without a spare that the disk or the `budget` has no room for, beside so
/// many `reserved` bytes.
void keep_spares_of_model(const Path& folder, const std::vector<StoredFile>& files, EarlierFiles& earlier,
                          std::optional<std::uint64_t> budget, std::uintmax_t reserved);

/// Replaces each of the model's `files` that is damaged or unreadable in `folder` by the same file or its
/// spare in `other`, if that is intact. Throws ReadFailure if it cannot tell.
void mend_model_from(const Path& folder, const std::vector<StoredFile>& files, const Path& other, Disk& disk);

/// For the end of a message: the command that puts back what is damaged. Empty if there is none.
std::string how_to_mend(const Path& folder);

/// Throws a DiskError of `failure`, with that command in case it lasts.
[[noreturn]] void give_up_reading(const Path& folder, const std::string& failure);
/// find_damage() in the run's copy of its model. It gives up like that on a file that it cannot read.
std::string damage_of_model(const Path& folder, const std::vector<StoredFile>& files);

/// Throws InputError, with that command, if one of the model's `files` that has such a name is damaged.
void require_intact(const Path& folder, std::vector<StoredFile> files,
                    std::initializer_list<std::string_view> names);

}  // namespace spikemux::launch
