// A NESTML model as a model file gives it.
#pragma once

#include <string>

namespace spikemux::sim::nestml {

struct Source {
  std::string file;  ///< For messages.
  std::string text;
  std::string name = {};  ///< Of the model, if the text has several.

  friend auto operator<=>(const Source&, const Source&) = default;
};

}  // namespace spikemux::sim::nestml
