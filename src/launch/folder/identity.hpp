// What makes a run the one that it is: its model, its origin and its restarts. Commands, machines and
// subfolders are all judged here.
#pragma once

#include "launch/folder/manifest.hpp"

namespace spikemux::launch {

/// Empty if both give one record. Otherwise what `held` is beside `wanted`, such as "a branch of another
/// origin". Machines may differ in where the origin lies, and in the step that they know it to have saved.
std::string other_identity(const Manifest& wanted, const Manifest& held);

/// Throws InputError if the run that `folder` holds is another than a command asks for.
void refuse_other_run(const Path& folder, const Manifest& wanted, const Manifest& held);

/// `manifest`, with the restarts and gains that one from before format 3 leaves to the folder's intact copy
/// of the model.
Manifest with_restarts(const Path& folder, Manifest manifest);

/// For the run with that id in `folder`, and for its origin. A subfolder without an intact run.json may be a
/// leaver's, so its files go by their digests alone.
SubfolderFilter subfolder_filter(const Path& folder, std::uint64_t run);

/// The newest in the folder and its subfolders, but for those of other runs than the folder's own.
Epoch epoch_of_run(const Path& folder);

/// The subfolders that may be other machines' folders of the run in `folder`, up to two levels down.
std::vector<Path> subfolders_of_run(const Path& folder);

struct MachinesFolder {
  Path folder;
  Manifest manifest;
};

/// Those of them whose run.json shows that they are.
std::vector<MachinesFolder> leavers_in(const Path& folder, const Manifest& manifest);

/// `manifest`, with the options of the latest command that any of the `leavers` took part in.
Manifest with_latest_options(Manifest manifest, const std::vector<MachinesFolder>& leavers);

}  // namespace spikemux::launch
