#include "simulator/model/edges/edge_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "simulator/model/edges/edge_checks.hpp"
#include "simulator/model/edges/target_sample.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/model/limits.hpp"
#include "simulator/model/members.hpp"

namespace spikemux::sim {
namespace {

/// The batch size is part of the digest's definition.
constexpr std::size_t rows_per_batch = 4096;

/// Whoever reads the row adds its place.
struct BadRow : InputError {
  using InputError::InputError;
};

[[gnu::noinline]] SourceId look_up(std::uint32_t id, std::string_view column, const Model& model) {
  if (const std::optional<SourceId> neuron = neuron_with_id(model, id)) return *neuron;
  throw BadRow(fmt::format("the {} {} is out of range: {}", column, id, describe_ids_near(id, model)));
}

SourceId neuron_of(std::uint32_t id, std::string_view column, const Model& model) {
  const Population& last = model.populations.back();
  return last.skipped_ids == 0 && id - 1 < last.last_id() ? id - 1 : look_up(id, column, model);
}

[[noreturn, gnu::noinline]] void refuse_values(const EdgeRow& row, double weight, double step_ms) {
  if (!std::isfinite(row.weight))
    throw BadRow(fmt::format("the weight must be a finite number, not {}", row.weight));
  if (!std::isfinite(row.delay_ms))
    throw BadRow(fmt::format("the delay must be a finite number, not {}", row.delay_ms));
  throw BadRow(is_valid_weight(weight) ? describe_bad_delay(row.delay_ms, step_ms)
                                       : describe_bad_weight(weight));
}

/// In place: copying a struct whose fields were just written stalls the processor.
void make_edge(const EdgeRow& row, const Model& model, const Projection& projection, Edge& edge) {
  const double weight = projection.gain.times(row.weight);
  const double delay = delay_in_steps(row.delay_ms, model.step_ms);
  if (!is_valid_weight(weight) || !is_valid_delay(delay)) refuse_values(row, weight, model.step_ms);
  edge.source = neuron_of(row.source, "source", model);
  edge.target = neuron_of(row.target, "target", model);
  const bool stays = stays_double(model, projection.type, population_of(model, edge.target), weight);
  edge.weight = first_weight(stays ? weight : static_cast<float>(weight));
  edge.delay = static_cast<Step>(delay);
}

Digest digest_of(std::span<const Edge> edges, Digest seed) {
  struct Rounded {
    SourceId source;
    SourceId target;
    float weight;
    Step delay;
  };
  std::vector<Rounded> rows(edges.size());
  for (std::size_t at = 0; at < edges.size(); ++at) {
    const Edge& edge = edges[at];
    rows[at] = {edge.source, edge.target, static_cast<float>(edge.weight), edge.delay};
    if (rows[at].weight != edge.weight) seed = mix(mix(seed + at + 1) ^ std::bit_cast<Digest>(edge.weight));
  }
  return checksum(std::as_bytes(std::span(rows)), seed);
}

/// Returns the rows' digest.
Digest stream_edges(const Model& model, const Projection& projection,
                    const std::function<void(std::span<const Edge>)>& take) {
  const EdgeFile& file = projection.file;
  std::vector<Edge> batch;
  std::uint64_t passed = 0;
  Digest digest = 0;
  const auto pass_on = [&] {
    digest = digest_of(batch, digest);
    take(batch);
    passed += batch.size();
    batch.clear();
  };
  const auto add = [&](const EdgeRow& row) {
    if (batch.size() == rows_per_batch) pass_on();
    make_edge(row, model, projection, batch.emplace_back());
  };
  if (file.listed || model.read_edge_text || has_binary_rows(file.path)) {
    try {
      if (file.listed) {
        std::ranges::for_each(*file.listed, add);
      } else {
        read_edge_rows(file.path, file.part, model.read_edge_text, add);
      }
    } catch (const BadRow& error) {
      throw InputError(fmt::format("{}, row {}: {}", file.listed ? projection.origin : file.path.string(),
                                   passed + batch.size(), error.what()));
    }
  } else {
    EdgeText text(file.path, file.part);
    EdgeChecks checks(model, projection, text);
    try {
      for (EdgeRow row; text.next(row); checks.check_row(batch.back().target)) add(row);
    } catch (const BadRow& error) {
      text.lines().refuse(error.what());
    }
    checks.finish();
  }
  if (!batch.empty()) pass_on();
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
  if (has_binary_rows(file)) return read_binary_rows(file, part, take);
  if (read_text) return read_text(file, part, take);
  EdgeText text(file, part);
  for (EdgeRow row; text.next(row);) take(row);
}

std::vector<RowCount> count_edge_rows(const Model& model) {
  std::vector<RowCount> counts;
  std::set<std::tuple<std::filesystem::path, std::uint64_t, std::uint64_t>> counted;
  for (const Projection& projection : model.projections) {
    const EdgeFile& file = projection.file;
    const ByteRange part = file.part.value_or(ByteRange());
    if (projection.rule != Rule::from_file || file.listed ||
        !counted.emplace(file.path, part.first, part.size).second)
      continue;
    const auto count = std::ranges::find(counts, file.path, &RowCount::file);
    (count == counts.end() ? counts.emplace_back(RowCount{file.path}) : *count).rows += file.rows;
  }
  return counts;
}

std::string RowCount::text() const {
  return fmt::format("read {} {} of {}", rows, rows == 1 ? "row" : "rows", file.string());
}

void survey_edges(const Model& model, Projection& projection) try {
  EdgeFile& file = projection.file;
  Extremes<SourceId> sources;
  Extremes<SourceId> targets;
  Extremes<Step> delays;
  Extremes<float> weights;
  TargetSample sample;
  GivenWeightCounter given(model, projection);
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
      given.add(find_population(model.populations, edge.target), edge.weight);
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
} catch (const Error&) {
  if (model.on_unreadable_edges) model.on_unreadable_edges();
  throw;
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
