// A NESTML model as a model file gives it.
#pragma once

#include <filesystem>
#include <string>

namespace spikemux::sim::nestml {

struct Source {
  std::string file;  ///< For messages.
  std::string text;
  std::string name = {};  ///< Of the model, if the text has several.

  friend auto operator<=>(const Source&, const Source&) = default;
};

/// A lone carriage return becomes a newline. Of a file that is too long, only enough to refuse it. Throws
/// InputError.
std::string read_file(const std::filesystem::path& file);

}  // namespace spikemux::sim::nestml
