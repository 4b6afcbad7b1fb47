// The neurons of models/nestml, which the program holds as texts.
#pragma once

#include <optional>
#include <span>
#include <string_view>

namespace spikemux::sim::nestml {

struct LibraryModel {
  std::string_view name;  ///< NEST's.
  std::string_view text;
};

std::span<const LibraryModel> library();
std::optional<std::string_view> library_text(std::string_view name);

}  // namespace spikemux::sim::nestml
