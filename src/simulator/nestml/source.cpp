#include "simulator/nestml/source.hpp"

#include "base/reading.hpp"
#include "simulator/nestml/tokens.hpp"

namespace spikemux::sim::nestml {

std::string read_file(const Path& file) {
  return FileReader::open_given(file, "cannot read " + file.string()).text(most_text_bytes + 1);
}

}  // namespace spikemux::sim::nestml
