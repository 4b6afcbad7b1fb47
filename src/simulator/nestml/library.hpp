// The neurons of models/nestml, which the program holds as texts.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "simulator/nestml/source.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim::nestml {

struct LibraryModel {
  std::string_view name;  ///< NEST's.
  std::string_view text;
};

std::span<const LibraryModel> library();
std::optional<std::string_view> library_text(std::string_view name);

// A neuron of the library stays the same model when its text is mended, as a built-in one does. So a mended
// text must keep its parameters and its state.

/// Whether an earlier release had this text for the neuron that `file` names.
bool is_earlier_library_text(const Source& source);
/// For a mended text of the library, the digest that it had before.
std::optional<Digest> earlier_library_digest(const Source& source);

}  // namespace spikemux::sim::nestml
