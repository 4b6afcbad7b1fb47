#include "simulator/model/section_names.hpp"

#include "simulator/model/document.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

Digest names_digest(const std::filesystem::path& file, const ModelOverrides& overrides) {
  const toml::table document = load_document(file, overrides);
  Bytes names;
  ByteWriter writer(names);
  for (const char* kind : {"synapse_type", "population", "projection", "stimulus", "recorder"}) {
    const toml::array* sections = document[kind].as_array();
    const std::size_t count = sections != nullptr ? sections->size() : 0;
    writer.varint(count);
    for (std::size_t position = 0; position < count; ++position)
      writer.array(document[kind][position]["name"].value_or(std::string()));
  }
  return checksum(names) | 1;
}

}  // namespace spikemux::sim
