#include "simulator/wiring/by_source/by_target.hpp"

namespace spikemux::sim {

void write_by_target(const Model& model, const DrawnProjection& drawn, const TargetSlice& slice,
                     std::optional<std::span<const SourceId>> sources, Detail detail, TileDrawer& drawer,
                     BatchWriter& out) {
  constexpr std::uint32_t unwanted = ~0U;
  const Projection& projection = drawn.projection();
  std::array<std::uint32_t, Candidates::no_target + 1> positions;  // by place in the tile
  Column<std::uint32_t> chosen;
  const TileDrawer::Take write = [&](const TargetTile& tile, const Candidates& batch) {
    std::size_t count = 0;
    for (std::uint32_t i = 0; i < batch.size; ++i) {
      chosen[count] = i;
      count += positions[batch.targets[i]] != unwanted ? 1 : 0;
    }
    const BatchWriter::Room room = out.append(projection.type, port_of(projection.receptor), count, true);
    for (std::size_t at = 0; at < count; ++at) {
      const std::uint32_t i = chosen[at];
      room.sources[at] = projection.sources.first + batch.coding.source_of(batch.codes[i]);
      room.targets[at] = positions[batch.targets[i]];
      if (room.weights != nullptr) room.weights[at] = batch.weights[i] + 0.0F;  // Processors differ in -0.
      if (room.delays != nullptr)
        room.delays[at] = drawn.delay_range().first + static_cast<Step>(batch.delays[i]);
    }
    if (count == 0 || room.weights == nullptr || !has_doubles(projection)) return;
    double* doubles = out.doubles_of_last(count);
    for (std::size_t at = 0; at < count; ++at) {
      const SourceId target = tile.targets.first + batch.targets[chosen[at]];
      if (has_doubles_onto(projection, find_population(model.populations, target)))
        doubles[at] = listed_double(projection.weight.mean);
    }
  };

  std::vector<Spike> spikes;
  for (const SourceId source : sources.value_or(std::span<const SourceId>())) {
    if (projection.sources.contains(source)) spikes.push_back({0, source});
  }
  for (std::uint32_t next = 0; next < slice.neurons.size();) {
    const TargetTile& tile = *drawn.tiles_in({slice.neurons[next], 1}, drawer).front();
    positions.fill(unwanted);
    for (; next < slice.neurons.size() && tile.targets.contains(slice.neurons[next]); ++next)
      positions[slice.neurons[next] - tile.targets.first] = slice.first_position + next;
    if (tile.synapses == 0) continue;
    sources ? drawer.draw({&drawn, tile.targets, {&tile}}, spikes, 0, detail, write)
            : drawer.draw_all(drawn, tile, detail, write);
  }
}

}  // namespace spikemux::sim
