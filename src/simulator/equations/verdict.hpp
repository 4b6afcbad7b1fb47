// What the reading of a user's model has found, beside its equations.
#pragma once

#include <string>

#include "spikemux/errors.hpp"

namespace spikemux::sim::equations {

struct Verdict {
  void enforce() const {
    if (!objection.empty()) throw InputError(objection);
  }

  /// Why no run may use the model, with its place. Empty if nothing speaks against it. The equations are made
  /// all the same, since a run that an earlier release has stored with them must open.
  std::string objection;
  bool was_misread = false;  ///< Releases up to 0.10.0 gave its text other equations.
};

}  // namespace spikemux::sim::equations
