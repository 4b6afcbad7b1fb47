#include "simulator/nestml/source.hpp"

#include "base/reading.hpp"
#include "simulator/nestml/tokens.hpp"

namespace spikemux::sim::nestml {

std::string read_file(const Path& file) {
  std::string text = FileReader::open_given(file, "cannot read " + file.string()).text(most_text_bytes + 1);
  for (std::size_t at = text.find('\r'); at < text.size(); at = text.find('\r', at + 1)) {
    if (text[at + 1] != '\n' && text[at + 1] != '\r') text[at] = '\n';
  }
  return text;
}

}  // namespace spikemux::sim::nestml
