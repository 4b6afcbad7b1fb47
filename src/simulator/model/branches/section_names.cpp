#include "simulator/model/branches/section_names.hpp"

#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

Digest names_digest(const std::filesystem::path& file, const ModelOverrides& overrides, Ids ids) {
  toml::table document = load_document(file, overrides);
  Bytes names;
  ByteWriter writer(names);
  for (const char* kind : {"synapse_type", "population", "projection", "stimulus", "recorder"}) {
    const toml::array* sections = document[kind].as_array();
    const std::size_t count = sections != nullptr ? sections->size() : 0;
    writer.varint(count);
    for (std::size_t position = 0; position < count; ++position)
      writer.array(document[kind][position]["name"].value_or(std::string()));
  }
  std::uint64_t next_id = 1;
  for (const toml::table* population : sections_of(document, "population")) {
    const std::uint64_t first_id = (*population)["first_id"].value_or(next_id);
    if (ids == Ids::count && first_id != next_id) writer.put(std::array{next_id, first_id});
    next_id = first_id + (*population)["size"].value_or(std::uint64_t());
  }
  return checksum(names) | 1;
}

std::vector<std::string> projection_names(const std::filesystem::path& file) {
  toml::table document = load_document(file, {});
  std::vector<std::string> names;
  for (const toml::table* projection : sections_of(document, "projection"))
    names.push_back((*projection)["name"].value_or(std::string()));
  return names;
}

}  // namespace spikemux::sim
