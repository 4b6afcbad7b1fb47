#include "launch/conversion/biased_redraws.hpp"

#include "base/reading.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::conversion {

bool has_biased_redraws(const Path& copy, const launch::Manifest& manifest) {
  const Path file = copy / launch::model_name;
  const std::string text = read_file(file).value_or(""), biased = with_biased_redraws(text);
  return biased != text && sim::parse_model(text, file).digest != manifest.model &&
         sim::parse_model(biased, file).digest == manifest.model;
}

std::string with_biased_redraws(std::string_view text) {
  constexpr std::string_view name = "redraw", prefix = "biased_";
  constexpr std::size_t none = std::string_view::npos;
  const auto holds_another = [&](std::size_t at) {
    const std::size_t next = text.find(name, at + 1);
    if (next == none) return false;
    int depth = 0;
    for (; at < next; ++at) {
      if (text[at] == '\'' || text[at] == '"' || (text[at] == ')' && --depth <= 0)) return false;
      if (text[at] == '(') ++depth;
    }
    return depth > 0;
  };
  std::string result;
  std::size_t done = 0;
  for (std::size_t at = text.find(name); at != none; at = text.find(name, at + 1)) {
    if (text.substr(0, at).ends_with(prefix) || !holds_another(at)) continue;
    result.append(text.substr(done, at - done)).append(prefix);
    done = at;
  }
  return result.append(text.substr(done));
}

}  // namespace spikemux::conversion
