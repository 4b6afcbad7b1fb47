// What makes a run the one that it is: its model with its names, its origin and its restarts. Commands and
// machines are all judged here.
#pragma once

#include "launch/folder/files/manifest.hpp"

namespace spikemux::launch {

/// Empty if both give one record. Otherwise what `held` is beside `wanted`, such as "a branch of another
/// origin". Machines may differ in where the origin lies, and in the step that they know it to have saved.
std::string other_identity(const Manifest& wanted, const Manifest& held);

/// Whether `folder` holds a script's run with other changes than the origin of `branch` had. The digest in
/// its files does not show that, since it is only of the script's first model.
bool has_other_changes(const Path& folder, const Manifest& branch);
/// The manifest's origin. If a run with other changes has taken its place, it names a folder that is not
/// there.
std::optional<Origin> origin_to_load(const Manifest& manifest);

/// Throws InputError if the run that `folder` holds is another than a command asks for.
void refuse_other_run(const Path& folder, const Manifest& wanted, const Manifest& held);

/// The same whenever this user begins that `run` under that path.
std::uint64_t key_of_command(const Path& folder, const Manifest& run);

}  // namespace spikemux::launch
