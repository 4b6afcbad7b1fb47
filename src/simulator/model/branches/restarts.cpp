#include "simulator/model/branches/restarts.hpp"

#include "base/reading.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/values/fields.hpp"
#include "simulator/model/values/values.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

std::set<Restart> read_restarts(const Table& values) {
  std::set<Restart> restarts;
  for (const Field& restart : values.get("restarts").elements()) {
    const std::vector<Field> parts = restart.elements();
    restarts.insert({parts.at(0).text(), parts.at(1).whole_number(0, UINT32_MAX), parts.at(2).text()});
  }
  return restarts;
}

Digest Restarts::digest() const {
  if (own.empty() && of_origin.empty()) return 0;
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const std::set<Restart>* restarts : {&own, &of_origin}) {
    writer.varint(restarts->size());
    for (const Restart& each : *restarts) {
      writer.array(each.kind);
      writer.varint(each.position);
      writer.array(each.parameter);
    }
  }
  return checksum(bytes);
}

Restarts restarts_in(const std::filesystem::path& copy) {
  if (!is_there(copy / saved_with_name)) return {};
  const toml::table document = load_document(copy / saved_with_name, {});
  const Table values(document, "the model");
  const auto earlier = values.find("earlier");
  return {read_restarts(values), earlier ? read_restarts(earlier->table()) : std::set<Restart>()};
}

}  // namespace spikemux::sim
