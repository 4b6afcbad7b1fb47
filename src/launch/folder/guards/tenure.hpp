// DIR/status/place-N-ID: an empty file that says which process holds member N's place in the folder.
//
// A file server drops the locks of a machine that has long been silent, and does not tell its processes. So
// whoever gets the place next removes this file, and its drafts. A writer makes its draft first, looks for
// the file next, and renames last. However long it sleeps in between, it then replaces nothing.
#pragma once

#include <functional>

#include "spikemux/disk.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

class Tenure {
 public:
  /// Ends the tenure of the member's predecessors, or all others if it `is_alone`.
  Tenure(const Path& folder, Rank member, const std::function<bool()>& is_alone);

  /// False if the user has merely removed status/.
  bool has_passed_on() const;

 private:
  Path file_;
};

/// For the last member to leave a folder that is to be removed.
void remove_tenures(const Path& folder);

}  // namespace spikemux::launch
