// The folders in which a recovery looks for checkpoints and segments.
#pragma once

#include "checkpoint/context.hpp"

namespace spikemux::checkpoint {

/// The run's folder, a copy of another machine's inside it, or one of those of its origin.
struct SearchedFolder {
  Path below_root;  ///< Relative, since machines may have mounted a shared folder in different places.
  bool of_origin = false;

  /// The others are only read, may be taken away again, and may hold some other run's files.
  bool is_own() const { return !of_origin && below_root == "."; }
  Path path(const Context& context) const {
    const Path& root = of_origin ? context.origin.value().folder : context.folder;
    return below_root == "." ? root : root / below_root;
  }
  /// What the files that count here were written under.
  Digest model(const Context& context) const {
    return of_origin ? context.origin.value().model : context.model;
  }
};

using SearchPath = std::vector<SearchedFolder>;

/// Empty except on a site's leader, whose own folder comes first.
inline SearchPath search_path(const Context& context, bool with_origin) {
  SearchPath folders;
  const auto add = [&](const Path& root, bool of_origin) {
    for (const Path& folder : run_folders_in(context.disk, root, context.subfolders)) {
      folders.push_back({folder.lexically_relative(root), of_origin});
    }
  };
  if (context.leads()) add(context.folder, false);
  if (context.leads() && with_origin) add(context.origin.value().folder, true);
  return folders;
}

}  // namespace spikemux::checkpoint
