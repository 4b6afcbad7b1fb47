// The folders in which a recovery looks for checkpoints and segments.
#pragma once

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

/// The run's folder, or its origin's, which is only read.
struct SearchedFolder {
  bool of_origin = false;
  /// Those that see the same folder, ascending. Only the one that lists it knows.
  std::vector<Rank> readers = {};

  const Path& path(const Context& context) const {
    return of_origin ? context.origin.value().folder : context.folder;
  }
  /// Where states of that kind may lie, relative to path(). An origin's kept ones come first, since it may be
  /// removing the others.
  std::vector<Path> states(const Context& context, StateKind kind) const;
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
