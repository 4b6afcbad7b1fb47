// The initial values that a branch sets anew. Its model file does not show them, though they change its
// record.
#pragma once

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

class Table;

struct Restarts {
  std::set<Restart> own;
  std::set<Restart> of_origin;

  /// 0 if there are none.
  Digest digest() const;
};

/// From the values in saved-with.toml.
std::set<Restart> read_restarts(const Table& values);

/// Of the branch whose copy of the model is in that folder.
Restarts restarts_in(const std::filesystem::path& copy);

}  // namespace spikemux::sim
