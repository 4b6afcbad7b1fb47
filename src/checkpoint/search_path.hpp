// The folders in which a recovery looks for checkpoints and segments.
#pragma once

#include "checkpoint/context.hpp"

namespace spikemux::checkpoint {

/// The run's folder, a copy of another machine's inside it, or one of those of its origin.
struct SearchedFolder {
  Path below_root;  ///< Relative, since machines may have mounted a shared folder in different places.
  bool of_origin = false;
  std::vector<Rank> readers =
      {};  ///< Those that see the same folder, ascending. Only the one that lists it knows.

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

/// The folders that this process lists for others. A site's leader has the run's own first. Collective if it
/// is `with_origin`.
SearchPath search_path(const Context& context, bool with_origin);

}  // namespace spikemux::checkpoint
