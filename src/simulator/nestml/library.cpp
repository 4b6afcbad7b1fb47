#include "simulator/nestml/library.hpp"

namespace spikemux::sim::nestml {

std::span<const LibraryModel> library() {
  static constexpr LibraryModel models[] = {
#include "library_models.inc"
  };
  return models;
}

std::optional<std::string_view> library_text(std::string_view name) {
  for (const LibraryModel& each : library()) {
    if (each.name == name) return each.text;
  }
  return {};
}

}  // namespace spikemux::sim::nestml
