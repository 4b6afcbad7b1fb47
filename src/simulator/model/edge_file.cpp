#include "simulator/model/edge_file.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "simulator/model/edge_columns.hpp"
#include "simulator/model/edge_row_names.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/model/limits.hpp"
#include "simulator/model/target_sample.hpp"

namespace spikemux::sim {
namespace {

/// The batch size is part of the digest's definition.
constexpr std::size_t rows_per_batch = 4096;

SourceId neuron_of(double id, std::string_view column, double neurons, const auto& table) {
  if (id >= 1 && id <= neurons && id == static_cast<SourceId>(id)) return static_cast<SourceId>(id) - 1;
  table.refuse(fmt::format("the {} {} is out of range: neuron ids are the whole numbers from 1 to {}", column,
                           id, neurons));
}

Edge edge_of(const EdgeTable::Row& row, const Model& model, const Projection& projection, const auto& table) {
  const auto neurons = static_cast<double>(model.neurons());
  const double step_ms = model.step_ms;
  const double weight = projection.gain.times(row[EdgeTable::weight]);
  const double delay_ms = row[EdgeTable::delay];
  const double delay = delay_in_steps(delay_ms, step_ms);
  if (!std::isfinite(row[EdgeTable::weight]))
    table.refuse(fmt::format("the weight must be a finite number, not {}", row[EdgeTable::weight]));
  if (!std::isfinite(delay_ms))
    table.refuse(fmt::format("the delay must be a finite number, not {}", delay_ms));
  if (!is_valid_weight(weight)) table.refuse(describe_bad_weight(weight));
  if (!is_valid_delay(delay)) table.refuse(describe_bad_delay(delay_ms, step_ms));
  const SourceId source = neuron_of(row[EdgeTable::source], "source", neurons, table);
  const SourceId target = neuron_of(row[EdgeTable::target], "target", neurons, table);
  const bool stays = stays_double(model, projection.type, population_of(model, target), weight);
  return {source, target, (stays ? weight : static_cast<float>(weight)) + 0.0,  // -0 is a spelling of 0.
          static_cast<Step>(delay)};
}

Digest digest_of(std::span<const Edge> edges, Digest seed) {
  struct Rounded {
    SourceId source;
    SourceId target;
    float weight;
    Step delay;
  };
  std::vector<Rounded> rows;
  rows.reserve(edges.size());
  for (const Edge& edge : edges) {
    rows.push_back({edge.source, edge.target, static_cast<float>(edge.weight), edge.delay});
    if (rows.back().weight != edge.weight)
      seed = mix(mix(seed + rows.size()) ^ std::bit_cast<Digest>(edge.weight));
  }
  return checksum(std::as_bytes(std::span(rows)), seed);
}

/// For rows that were checked when they were stored.
Digest stream_stored_edges(const Model& model, const Projection& projection,
                           const std::function<void(std::span<const Edge>)>& take) {
  struct {
    std::string file;
    std::uint64_t row = 0;
    [[noreturn]] void refuse(std::string_view cause) const {
      throw InputError(fmt::format("{}, row {}: {}", file, row, cause));
    }
  } place{projection.file.path.string()};
  std::vector<Edge> batch;
  Digest digest = 0;
  const auto pass_on = [&] {
    digest = digest_of(batch, digest);
    take(batch);
    batch.clear();
  };
  read_edge_rows(projection.file.path, projection.file.part, model.read_edge_text, [&](const EdgeRow& row) {
    ++place.row;
    batch.push_back(
        edge_of({1.0 * row.source, 1.0 * row.target, row.weight, row.delay_ms}, model, projection, place));
    if (batch.size() == rows_per_batch) pass_on();
  });
  if (!batch.empty()) pass_on();
  return digest;
}

/// Returns the rows' digest.
Digest stream_edges(const Model& model, const Projection& projection,
                    const std::function<void(std::span<const Edge>)>& take) {
  if (model.read_edge_text || has_binary_rows(projection.file.path))
    return stream_stored_edges(model, projection, take);
  EdgeTable table(projection.file.path, model.edition, projection.file.part);
  RowNameCheck row_names(table, static_cast<double>(model.neurons()));
  ColumnCheck columns(model, model.synapse_types[projection.type], table);
  std::vector<Edge> batch;
  Digest digest = 0;
  for (bool more = true; more; batch.clear()) {
    EdgeTable::Row row;
    while (batch.size() < rows_per_batch && (more = table.next(row))) {
      batch.push_back(edge_of(row, model, projection, table));
      columns.check_row(batch.back().target);
      if (model.edition >= Release::v0_5_1) row_names.note_row(row);
    }
    if (batch.empty()) break;
    digest = digest_of(batch, digest);
    take(batch);
  }
  row_names.finish();
  return digest;
}

template <class T>
struct Extremes {
  T least = std::numeric_limits<T>::max();
  T most = 0;

  void add(T value) {
    least = std::min(least, value);
    most = std::max(most, value);
  }
  T least_or_zero() const { return std::min(least, most); }
};

std::vector<Step> long_delays_of(const std::vector<std::uint64_t>& rows_by_delay) {
  std::vector<Step> delays;
  std::uint64_t rows = 0;
  for (auto delay = static_cast<Step>(rows_by_delay.size()); delay-- > 0;)
    delays.resize(std::bit_width(rows += rows_by_delay[delay]), delay);
  return delays;
}

NeuronRange neurons_within(Extremes<SourceId> ids) {
  return ids.least > ids.most ? NeuronRange{} : NeuronRange{ids.least, ids.most - ids.least + 1};
}

}  // namespace

void read_edge_rows(const std::filesystem::path& file, std::optional<ByteRange> part,
                    const EdgeRowReader& read_text, const TakeRow& take) {
  has_binary_rows(file) ? read_binary_rows(file, part, take) : read_text(file, part, take);
}

void survey_edges(const Model& model, Projection& projection) {
  EdgeFile& file = projection.file;
  Extremes<SourceId> sources;
  Extremes<SourceId> targets;
  Extremes<Step> delays;
  Extremes<float> weights;
  TargetSample sample;
  std::vector<std::uint64_t> rows_by_delay;
  file.rows = 0;
  file.digest = stream_edges(model, projection, [&](std::span<const Edge> edges) {
    file.rows += edges.size();
    for (const Edge& edge : edges) {
      sources.add(edge.source);
      targets.add(edge.target);
      sample.add(edge.target);
      delays.add(edge.delay);
      if (edge.delay >= rows_by_delay.size()) rows_by_delay.resize(edge.delay + 1);
      ++rows_by_delay[edge.delay];
      if (edge.weight != 0) weights.add(std::max(static_cast<float>(std::abs(edge.weight)), FLT_MIN));
      note_given_weight(model, find_population(model.populations, edge.target), edge.weight, projection);
    }
  });
  projection.sources = neurons_within(sources);
  projection.targets = neurons_within(targets);
  sample.describe(file);
  file.long_delays = long_delays_of(rows_by_delay);
  file.min_delay = delays.least_or_zero();
  file.max_delay = delays.most;
  file.smallest_weight = weights.least_or_zero();
  file.largest_weight = weights.most;
}

void read_edges(const Model& model, const Projection& projection,
                const std::function<void(std::span<const Edge>)>& take) try {
  if (stream_edges(model, projection, take) != projection.file.digest) {
    throw InputError(projection.file.path.string() + ": the file has changed since the model was loaded");
  }
} catch (const Error&) {
  if (model.on_unreadable_edges) model.on_unreadable_edges();
  throw;
}

}  // namespace spikemux::sim
