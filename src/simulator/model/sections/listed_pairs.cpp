#include "simulator/model/sections/listed_pairs.hpp"

#include "simulator/model/limits.hpp"
#include "simulator/model/removed_pairs.hpp"
#include "simulator/model/sections/neuron_set.hpp"

namespace spikemux::sim {
namespace {

std::uint32_t read_id(const Field& id) { return static_cast<std::uint32_t>(id.whole_number(1, max_sources)); }

SourceId read_neuron(const Field& id, const Model& model) {
  const std::optional<SourceId> neuron = neuron_with_id(model, read_id(id));
  if (!neuron) id.refuse(describe_ids_near(read_id(id), model));
  return neuron.value_or(0);
}

std::vector<Field> read_column(const Field& column, std::size_t rows) {
  std::vector<Field> entries = column.elements();
  if (entries.size() != rows) column.must_be("as long as the list of sources");
  return entries;
}

}  // namespace

void read_removed_pairs(const Field& without, const ModelDraft& draft, Projection& projection) {
  RemovedPairs removed = projection.removed ? *projection.removed : RemovedPairs();
  for (const Field& entry : without.elements()) {
    const Table table = entry.table();
    if (const auto listed = table.find("sources")) {
      table.allow_only({"sources", "targets"});
      const std::vector<Field> sources = listed->elements();
      auto source = sources.begin();
      for (const Field& target : read_column(table.get("targets"), sources.size())) {
        removed.listed.push_back(
            RemovedPairs::key(read_neuron(*source++, draft.model), read_neuron(target, draft.model)));
      }
    } else if (table.find("all")) {
      table.allow_only({"all"});
      removed.are_all |= table.get("all").flag();
    } else {
      table.allow_only({"source", "target"});
      removed.blocks.push_back(
          {read_members(table.get("source"), draft), read_members(table.get("target"), draft)});
    }
  }
  std::ranges::sort(removed.listed);
  projection.removed = std::make_shared<const RemovedPairs>(std::move(removed));
}

std::vector<EdgeRow> read_listed_rows(const Table& rows) {
  rows.allow_only({"source", "target", "weight", "delay"});
  const std::vector<Field> sources = rows.get("source").elements();
  const auto column = [&](std::string_view key) { return read_column(rows.get(key), sources.size()); };
  const std::vector<Field> targets = column("target"), weights = column("weight"), delays = column("delay");
  std::vector<EdgeRow> all(sources.size());
  for (std::size_t at = 0; at < all.size(); ++at)
    all[at] = {read_id(sources[at]), read_id(targets[at]), weights[at].number(), delays[at].number()};
  return all;
}

}  // namespace spikemux::sim
